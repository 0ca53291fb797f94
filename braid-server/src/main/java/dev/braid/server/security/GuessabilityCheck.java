package dev.braid.server.security;

import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Recognizes values that no random generator has produced: patterns and text. It refuses random
 * hexadecimal or Base64 with a probability below one in a billion. It cannot recognize the hash of
 * a guessable value.
 */
final class GuessabilityCheck {
  private static final int MIN_UNPREDICTABLE_CHARACTER_COUNT = 19;
  private static final int MIN_DISTINCT_CHARACTER_COUNT = 6;

  /** By Markov's inequality, at most one in 2^30 random values is that much more likely as text. */
  private static final double MAX_TEXT_LIKELIHOOD_RATIO = 1 << 30;

  private static final int BASE64_ALPHABET_SIZE = 64;
  private static final Pattern HEXADECIMAL = Pattern.compile("[0-9A-Fa-f-]+");

  /** The characters in the order of the alphabet and of a keyboard's rows. */
  private static final String SEQUENCES =
      "0123456789abcdefghijklmnopqrstuvwxyz 1234567890 qwertyuiopasdfghjklzxcvbnm";

  private static final String REVERSED_SEQUENCES =
      new StringBuilder(SEQUENCES).reverse().toString();

  /** Letters by falling frequency in text. Each is taken to be 0.9 times as likely as the last. */
  private static final String LETTERS_BY_FREQUENCY = "etaoinsrcldhupmgbfywvkxjqz";

  private static final double LETTER_DECAY = 0.9;

  private GuessabilityCheck() {}

  static boolean isGuessable(String value) {
    return value.chars().distinct().count() < MIN_DISTINCT_CHARACTER_COUNT
        || countUnpredictableCharacters(value.toLowerCase(Locale.ROOT))
            < MIN_UNPREDICTABLE_CHARACTER_COUNT
        || (!HEXADECIMAL.matcher(value).matches()
            && computeTextLikelihoodRatio(value, BASE64_ALPHABET_SIZE) > MAX_TEXT_LIKELIHOOD_RATIO
            && !resemblesRandomAlphanumerics(value));
  }

  /** A character is predictable if it ends three that form a sequence or have occurred before. */
  private static int countUnpredictableCharacters(String value) {
    int characterCount = 2;
    for (int start = 0; start + 3 <= value.length(); start++) {
      String trigram = value.substring(start, start + 3);
      if (value.indexOf(trigram) == start
          && !SEQUENCES.contains(trigram)
          && !REVERSED_SEQUENCES.contains(trigram)) {
        characterCount++;
      }
    }
    return characterCount;
  }

  /**
   * Returns how much more likely {@code value} is as words and numbers than as random characters.
   */
  private static double computeTextLikelihoodRatio(String value, int alphabetSize) {
    double ratio = 1;
    for (int index = 1; index < value.length(); index++) {
      ratio *= alphabetSize * estimateProbability(value, index);
    }
    return ratio;
  }

  /** Any smaller alphabet, such as lowercase letters, gains against Base64 with each character. */
  private static boolean resemblesRandomAlphanumerics(String value) {
    int alphabetSize =
        (value.chars().anyMatch(Character::isLowerCase) ? 26 : 0)
            + (value.chars().anyMatch(Character::isUpperCase) ? 26 : 0)
            + (value.chars().anyMatch(Character::isDigit) ? 10 : 0);
    return value.chars().allMatch(Character::isLetterOrDigit)
        && computeTextLikelihoodRatio(value, alphabetSize) <= 1;
  }

  private static double estimateProbability(String value, int index) {
    char character = value.charAt(index);
    char previous = value.charAt(index - 1);
    boolean followsDigit = Character.isDigit(previous);
    if (Character.isDigit(character)) {
      return (followsDigit ? 0.7 : 0.03) / 10;
    }
    if (!Character.isLetter(character)) {
      return switch (character) {
        case '-', '_' -> 0.034;
        case '/', '.' -> 0.01;
        default -> 0.0006;
      };
    }
    double letterProbability = followsDigit ? 0.21 : 0.88;
    // Text rarely changes its case, except after a capital that begins a word.
    boolean expectsUpperCase =
        index > 1
            && !Character.isLowerCase(previous)
            && Character.isUpperCase(value.charAt(index - 2));
    double caseProbability = Character.isUpperCase(character) == expectsUpperCase ? 0.88 : 0.12;
    int rank = LETTERS_BY_FREQUENCY.indexOf(Character.toLowerCase(character));
    return letterProbability
        * caseProbability
        * Math.pow(LETTER_DECAY, rank)
        * (1 - LETTER_DECAY)
        / (1 - Math.pow(LETTER_DECAY, LETTERS_BY_FREQUENCY.length()));
  }
}
