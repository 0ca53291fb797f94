"""The parts of scripts/scale-run."""
