"""Converts an exported adapter for inference servers."""
