# Result topics in a burst
