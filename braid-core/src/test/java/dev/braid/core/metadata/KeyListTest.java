package dev.braid.core.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyListTest {
  @Test
  void largeListKeepsItsKeysAndDoesNotDoubleTheWriter() {
    List<String> expected = IntStream.range(0, 100_000).mapToObj(index -> "key-" + index).toList();
    KeyList keys = new KeyList();
    expected.forEach(key -> keys.addKey(key.getBytes(UTF_8), 0, key.length()));

    ByteWriter writer = new ByteWriter();
    keys.writeTo(writer);
    writer.writeBoolean(false);

    assertThat(writer.getArray().length).isLessThan(writer.size() * 11 / 10);
    List<String> actual = new ArrayList<>();
    KeyList.readFrom(new ByteReader(writer.toByteArray()))
        .visitKeys((key, offset, length) -> actual.add(new String(key, offset, length, UTF_8)));
    assertThat(actual).isEqualTo(expected);
  }
}
