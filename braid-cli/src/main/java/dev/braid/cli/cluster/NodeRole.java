package dev.braid.cli.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a process of the local cluster runs. */
public enum NodeRole {
  WORKER,
  COORDINATOR,
  KAFKA;

  @JsonValue
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
