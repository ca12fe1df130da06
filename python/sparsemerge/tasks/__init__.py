"""Scores an adapter on classification, extraction and generation."""
