package dev.braid.sql;

import net.sf.jsqlparser.parser.Token;

/** A job declares a function, and the compiler was given no jars. The job may well be correct. */
public final class MissingLibraryException extends JobFileException {
  MissingLibraryException(Token statement) {
    super(statement, "CREATE FUNCTION needs a function directory");
  }
}
