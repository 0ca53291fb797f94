"""The parts of scripts/acceptance. They use only the public interfaces of Braid."""
