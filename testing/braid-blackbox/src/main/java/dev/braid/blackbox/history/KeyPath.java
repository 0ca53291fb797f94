package dev.braid.blackbox.history;

import java.util.List;

/** A key's tasks at the end of the run. A key without partial tasks was never split. */
public record KeyPath(String key, String owner, List<String> partials, String sink) {}
