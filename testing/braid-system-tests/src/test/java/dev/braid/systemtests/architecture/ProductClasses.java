package dev.braid.systemtests.architecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.regex.Pattern;

/** The classes of braid-cli and of all modules below it, imported once. */
final class ProductClasses {
  private static final Pattern TEST_SUPPORT =
      Pattern.compile(".*/dev/braid/(systemtests|simulation|localminio|testsupport)/.*");

  static final JavaClasses ALL =
      new ClassFileImporter()
          .withImportOption(location -> !location.matches(TEST_SUPPORT))
          .importPackages("dev.braid");

  private ProductClasses() {}
}
