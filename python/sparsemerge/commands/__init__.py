"""The console scripts: flags and wiring, one module per command."""
