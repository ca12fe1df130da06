"""Simulates a consortium: real training, real agents and a real cluster. docs/simulator.md describes it."""
