package dev.braid.cli.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ids of the tasks that handle a key. */
public record KeyPath(String owner, List<String> partials, @Nullable String sink) {}
