/** The main job for Flink, with the DataStream API and in SQL. */
package dev.braid.peers.flink;
