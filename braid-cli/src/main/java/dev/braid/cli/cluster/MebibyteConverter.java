package dev.braid.cli.cluster;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a size such as {@code 512m} or {@code 4g} into mebibytes. */
public final class MebibyteConverter implements ITypeConverter<Integer> {
  private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,6})([mMgG])");

  @Override
  public Integer convert(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a size: expected up to 6 digits and a unit (m or g)");
    }
    return Integer.parseInt(matcher.group(1)) * (matcher.group(2).equalsIgnoreCase("g") ? 1024 : 1);
  }
}
