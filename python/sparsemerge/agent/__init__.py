"""Starts the member's agent and exchanges tasks and tensors with it."""
