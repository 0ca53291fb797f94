package dev.braid.core.avro;

import java.util.AbstractList;
import java.util.List;

/** An immutable list of names in one string, since a string of its own triples a name's size. */
final class NameList extends AbstractList<String> {
  private final String text;
  private final int[] ends;

  NameList(List<String> names) {
    text = String.join("", names);
    ends = new int[names.size()];
    for (int index = 0; index < ends.length; index++) {
      ends[index] = (index == 0 ? 0 : ends[index - 1]) + names.get(index).length();
    }
  }

  @Override
  public String get(int index) {
    return text.substring(index == 0 ? 0 : ends[index - 1], ends[index]);
  }

  @Override
  public int size() {
    return ends.length;
  }

  long getMemoryBytes() {
    return text.length() + (long) Integer.BYTES * ends.length;
  }
}
