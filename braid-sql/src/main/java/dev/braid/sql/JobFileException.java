package dev.braid.sql;

import net.sf.jsqlparser.parser.Token;

/** A mistake in a job file, or a construct that Braid cannot run exactly. */
public sealed class JobFileException extends Exception permits MissingLibraryException {
  private static final int MAX_QUOTED_LENGTH = 60;

  private final int line;
  private final int column;
  private final String reason;

  JobFileException(int line, int column, String reason) {
    super("line " + line + ", column " + column + ": " + reason);
    this.line = line;
    this.column = column;
    this.reason = reason;
  }

  JobFileException(Token position, String reason) {
    this(position.beginLine, position.beginColumn, reason);
  }

  /** Returns the line, counted from 1. */
  public int getLine() {
    return line;
  }

  /** Returns the column, counted from 1. */
  public int getColumn() {
    return column;
  }

  /** Returns the message without the position. */
  public String getReason() {
    return reason;
  }

  /** Quotes a part of the job file for a message, on one line and with a bounded length. */
  static String quoteText(String text) {
    String line = text.strip().replaceAll("[\\s\\p{Cc}]+", " ");
    String shortened =
        line.length() > MAX_QUOTED_LENGTH ? line.substring(0, MAX_QUOTED_LENGTH) + "..." : line;
    return shortened.startsWith("'") ? shortened : "'" + shortened + "'";
  }
}
