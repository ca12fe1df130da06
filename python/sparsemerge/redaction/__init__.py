"""Removes a firm's listed terms, and optionally names and amounts, from contracts before they enter the corpus."""
