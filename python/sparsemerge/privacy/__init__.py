"""Contract-level differential privacy at the member. docs/privacy.md states the guarantee."""
