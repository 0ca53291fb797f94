package dev.braid.core.job;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The text and the parameters from which a job's plan was last compiled. */
public record JobFile(String sql, Map<String, String> parameters) {
  public JobFile {
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
  }

  /** Returns the size of the texts in the cluster state. */
  public long measureJsonBytes() {
    return Stream.of(Set.of(sql), parameters.keySet(), parameters.values())
        .flatMap(Collection::stream)
        .mapToLong(
            text -> JsonStringEncoder.getInstance().quoteAsUTF8(text).length + "\"\",".length())
        .sum();
  }
}
