package dev.braid.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads the small files that people write: jobs, configurations and secrets. */
public final class TextFiles {
  private static final int MAX_FILE_BYTES = 4 << 20;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFiles() {}

  /** Returns the UTF-8 text without a byte order mark. Messages call the file {@code role}. */
  public static String readText(Path path, String role) {
    String name = "the " + role + " " + path;
    try (InputStream input = Files.newInputStream(path)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new CommandException(name + " is larger than " + MAX_FILE_BYTES + " bytes");
      }
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (NoSuchFileException e) {
      throw new CommandException(name + " does not exist", e);
    } catch (CharacterCodingException e) {
      throw new CommandException(name + " is not valid UTF-8", e);
    } catch (IOException e) {
      throw new CommandException("cannot read " + name + ": " + e, e);
    }
  }
}
