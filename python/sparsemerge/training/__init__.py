"""Loads, checks and trains the run's model."""
