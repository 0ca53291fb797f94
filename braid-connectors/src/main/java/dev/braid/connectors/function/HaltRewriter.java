package dev.braid.connectors.function;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Makes a function's class call {@link Runtime#exit} in place of {@link Runtime#halt}. The worker
 * still ends, but first reports the task. Only the constant pool changes (JVMS 4.4).
 */
final class HaltRewriter {
  private static final int COUNT_OFFSET = 8;
  private static final int MAX_ENTRY_COUNT = 0xFFFF;
  private static final byte UTF8 = 1;
  private static final byte LONG = 5;
  private static final byte DOUBLE = 6;
  private static final byte METHOD_REFERENCE = 10;
  private static final byte NAME_AND_TYPE = 12;
  private static final String NEW_NAME = "exit";

  private final ByteBuffer input;

  /** By entry index. Zero for the indexes that have no entry. */
  private final int[] entryOffsets;

  private int endOffset = COUNT_OFFSET + Short.BYTES;

  private HaltRewriter(byte[] classFile) {
    input = ByteBuffer.wrap(classFile);
    entryOffsets = new int[input.getChar(COUNT_OFFSET)];
    int index = 1;
    while (index < entryOffsets.length) {
      entryOffsets[index] = endOffset;
      byte tag = input.get(endOffset);
      endOffset +=
          switch (tag) {
            case UTF8 -> 3 + input.getChar(endOffset + 1);
            case LONG, DOUBLE -> 9;
            // Class, String, MethodType, Module, Package
            case 7, 8, 16, 19, 20 -> 3;
            // MethodHandle
            case 15 -> 4;
            default -> 5;
          };
      index += tag == LONG || tag == DOUBLE ? 2 : 1;
    }
  }

  /** Returns {@code classFile} itself if it has no such call, or is malformed. */
  static byte[] replaceHaltWithExit(byte[] classFile) {
    try {
      return new HaltRewriter(classFile).rewriteReferences(classFile);
    } catch (IndexOutOfBoundsException malformed) {
      return classFile;
    }
  }

  /** Appends the new name, because other members of the class may share the old one's entry. */
  private byte[] rewriteReferences(byte[] classFile) {
    int[] referenceOffsets = IntStream.of(entryOffsets).filter(this::isHaltReference).toArray();
    int nameIndex = entryOffsets.length;
    if (referenceOffsets.length == 0 || nameIndex + 2 > MAX_ENTRY_COUNT) {
      return classFile;
    }
    byte[] result = new byte[classFile.length + 3 + NEW_NAME.length() + 5];
    ByteBuffer output = ByteBuffer.wrap(result).put(classFile, 0, endOffset);
    output.put(UTF8).putChar((char) NEW_NAME.length()).put(NEW_NAME.getBytes(US_ASCII));
    output.put(NAME_AND_TYPE).putChar((char) nameIndex);
    output.putChar(input.getChar(resolveEntry(referenceOffsets[0] + 3) + 3));
    output.put(classFile, endOffset, classFile.length - endOffset);
    output.putChar(COUNT_OFFSET, (char) (nameIndex + 2));
    for (int offset : referenceOffsets) {
      output.putChar(offset + 3, (char) (nameIndex + 1));
    }
    return result;
  }

  private boolean isHaltReference(int offset) {
    return offset > 0
        && input.get(offset) == METHOD_REFERENCE
        && readName(resolveEntry(offset + 1)).equals("java/lang/Runtime")
        && readName(resolveEntry(offset + 3)).equals("halt");
  }

  /** Returns the name in the Class or NameAndType entry at {@code offset}. */
  private String readName(int offset) {
    int textOffset = resolveEntry(offset + 1);
    return US_ASCII.decode(input.slice(textOffset + 3, input.getChar(textOffset + 1))).toString();
  }

  /** Returns the offset of the entry whose index is stored at {@code indexOffset}. */
  private int resolveEntry(int indexOffset) {
    return entryOffsets[input.getChar(indexOffset)];
  }
}
