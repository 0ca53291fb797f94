package dev.braid.systemtests.architecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;

/** The classes of braid-cli and of all modules below it, imported once. */
final class ProductClasses {
  static final JavaClasses ALL =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/dev/braid/systemtests/"))
          .importPackages("dev.braid");

  private ProductClasses() {}
}
