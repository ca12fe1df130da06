"""Finds and reads a member's contracts, and keeps a sample of their passages."""
