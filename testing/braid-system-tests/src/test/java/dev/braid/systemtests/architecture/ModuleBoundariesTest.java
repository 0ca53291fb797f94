package dev.braid.systemtests.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import dev.braid.server.http.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleBoundariesTest {
  @Test
  void dependenciesPointDownward() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .ensureAllClassesAreContainedInArchitecture()
        .layer("api")
        .definedBy("dev.braid.api..")
        .layer("base")
        .definedBy("dev.braid.base..")
        .layer("state")
        .definedBy("dev.braid.state..")
        .layer("core")
        .definedBy("dev.braid.core..")
        .layer("sql")
        .definedBy("dev.braid.sql..")
        .layer("connectors")
        .definedBy("dev.braid.connectors..")
        .layer("local-kafka")
        .definedBy("dev.braid.localkafka..")
        .layer("server")
        .definedBy("dev.braid.server..")
        .layer("cli")
        .definedBy("dev.braid.cli..")
        .whereLayer("api")
        .mayNotAccessAnyLayer()
        .whereLayer("base")
        .mayNotAccessAnyLayer()
        .whereLayer("state")
        .mayOnlyAccessLayers("base")
        .whereLayer("core")
        .mayOnlyAccessLayers("api", "base", "state")
        .whereLayer("sql")
        .mayOnlyAccessLayers("api", "base", "core")
        .whereLayer("connectors")
        .mayOnlyAccessLayers("api", "base", "state", "core")
        .whereLayer("local-kafka")
        .mayOnlyAccessLayers("base")
        .whereLayer("server")
        .mayOnlyAccessLayers("base", "state", "core", "sql", "connectors")
        .check(ProductClasses.ALL);
  }

  @Test
  void packagesOfTheCoordinatorHaveNoCycle() {
    slices()
        .matching("dev.braid.core.(**)")
        .that(
            describe(
                "are the coordinator's", slice -> slice.getNamePart(1).startsWith("coordinator")))
        .should()
        .beFreeOfCycles()
        .check(ProductClasses.ALL);
  }

  /** OpenApiTest compares the constants of Routes with the API's reference. */
  @Test
  void routesOfTheApiAreDeclaredInOneClass() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(Routes|DashboardFiles|DemoGateway)")
        .should()
        .callMethodWhere(target(owner(type(Route.class))).and(target(nameMatching("of[A-Z].*"))))
        .check(ProductClasses.ALL);
  }

  @ParameterizedTest(name = "{0} is used only in {1}")
  @CsvSource({
    "io.netty.., dev.braid.server..",
    "net.sf.jsqlparser.., dev.braid.sql..",
    "picocli.., dev.braid.cli..",
    "software.amazon.., dev.braid.connectors..",
    "org.apache.kafka.., dev.braid.connectors.. dev.braid.localkafka.. dev.braid.cli.."
  })
  void libraryStaysInItsModules(String library, String allowedPackages) {
    noClasses()
        .that()
        .resideOutsideOfPackages(allowedPackages.split(" "))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library)
        .check(ProductClasses.ALL);
  }
}
