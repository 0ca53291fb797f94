package dev.braid.simulation.checker;

import dev.braid.simulation.workload.KeyHistory;

/** One key in the topic of one sink. */
record TopicKey(int sink, KeyHistory key) {}
