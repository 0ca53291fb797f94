package dev.braid.cli.cluster;

import java.io.IOException;

/** A step that works on the cluster's files or processes. */
interface IoAction {
  void run() throws IOException;
}
