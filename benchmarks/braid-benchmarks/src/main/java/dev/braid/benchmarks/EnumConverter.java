package dev.braid.benchmarks;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an option's value such as {@code cold-uuid} into the constant {@code COLD_UUID}. */
public class EnumConverter<E extends Enum<E>> implements ITypeConverter<E> {
  private final Class<E> type;

  protected EnumConverter(Class<E> type) {
    this.type = type;
  }

  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  @Override
  public E convert(String text) {
    List<String> names =
        Arrays.stream(type.getEnumConstants()).map(EnumConverter::formatName).toList();
    if (!names.contains(text)) {
      throw new TypeConversionException("'" + text + "' is not one of " + names);
    }
    return type.getEnumConstants()[names.indexOf(text)];
  }
}
