package dev.braid.blackbox.cluster;

import java.util.List;

/**
 * The shape of a local cluster.
 *
 * @param usesS3 whether the object store is a MinIO server, or else a directory
 * @param hasKafkaProxies whether the brokers advertise proxies, so that workers can be cut off from
 *     them
 */
public record ClusterSettings(
    int workerCount,
    int rackCount,
    int workerHeapMebibytes,
    int brokerCount,
    boolean usesS3,
    List<String> coordinatorOptions,
    boolean hasKafkaProxies) {
  public static final int DEFAULT_HEAP_MEBIBYTES = 768;

  /** Creates the settings of a cluster with two racks and the default heap. */
  public ClusterSettings(
      int workerCount, int brokerCount, boolean usesS3, List<String> coordinatorOptions) {
    this(workerCount, 2, DEFAULT_HEAP_MEBIBYTES, brokerCount, usesS3, coordinatorOptions, false);
  }

  public ClusterSettings withKafkaProxies() {
    return new ClusterSettings(
        workerCount, rackCount, workerHeapMebibytes, brokerCount, usesS3, coordinatorOptions, true);
  }
}
