package dev.braid.systemtests.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaModifier.SYNCHRONIZED;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import dev.braid.core.function.ContextClassLoader;
import java.net.Socket;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The modules that the simulation runs get time, randomness and I/O only as arguments. */
class DeterminismTest {
  private static final JavaClasses SIMULATED_CLASSES =
      ProductClasses.ALL.that(
          resideInAnyPackage("dev.braid.base..", "dev.braid.state..", "dev.braid.core.."));

  private static final List<String> FORBIDDEN_TYPES =
      List.of(
          "java\\.lang\\.(Thread|ThreadLocal|Process|ProcessBuilder|Runtime)",
          // Atomics are allowed: the budgets that a worker's event loops share are lock-free.
          "java\\.util\\.concurrent\\.(?!atomic\\.|Callable|TimeUnit).*",
          "java\\.util\\.(Timer|IdentityHashMap|WeakHashMap)",
          "java\\.net\\..*",
          "java\\.nio\\.(channels|file)\\..*",
          "java\\.io\\.(File|RandomAccessFile).*",
          "java\\.time\\.(Clock|InstantSource)",
          "java\\.security\\.SecureRandom");

  private static final List<String> FORBIDDEN_MEMBERS =
      List.of(
          "java\\.lang\\.System\\.(?!arraycopy).*",
          "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
          "java\\.time\\..*\\.(now|systemDefault)\\(.*",
          "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
          "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
          "java\\.util\\.UUID\\.randomUUID\\(\\)",
          "java\\.util\\.Collections\\.(synchronized.*|shuffle\\(java\\.util\\.List\\))",
          ".*\\.(parallel|parallelStream|notify|notifyAll|wait)\\(.*");

  private static final List<ArchRule> RULES =
      List.of(
          classes()
              .should()
              .onlyDependOnClassesThat()
              .resideInAnyPackage(
                  "java..",
                  "dev.braid..",
                  "com.dynatrace.hash4j..",
                  "com.fasterxml.jackson..",
                  "it.unimi.dsi.fastutil..",
                  // Only the schemas. The subpackages have files and sockets.
                  "org.apache.avro",
                  "org.apache.datasketches..",
                  "org.jspecify..",
                  "org.slf4j.."),
          noClasses()
              .should()
              .dependOnClassesThat(
                  nameMatching(String.join("|", FORBIDDEN_TYPES))
                      .and(nameMatching("(?!java\\.lang\\.Thread$).*"))),
          // ContextClassLoader only sets a field of the calling thread.
          noClasses()
              .that()
              .doNotBelongToAnyOf(ContextClassLoader.class)
              .should()
              .dependOnClassesThat(nameMatching(String.join("|", FORBIDDEN_TYPES))),
          noClasses()
              .should()
              .accessTargetWhere(
                  describe("it is ambient or blocks", DeterminismTest::isForbiddenAccess)),
          noMethods().should().haveModifier(SYNCHRONIZED));

  @Test
  void simulatedModulesUseNoThreadLockSocketClockRandomnessOrConnectorLibrary() {
    RULES.forEach(rule -> rule.check(SIMULATED_CLASSES));
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        UsesThread.class,
        UsesLock.class,
        UsesMonitor.class,
        UsesSocket.class,
        UsesMonotonicClock.class,
        UsesWallClock.class,
        UsesUnseededRandom.class,
        UsesKafka.class
      })
  void rulesDetectViolation(Class<?> violator) {
    JavaClasses imported = new ClassFileImporter().importClasses(violator);

    assertThat(RULES).anyMatch(rule -> rule.evaluate(imported).hasViolation());
  }

  private static boolean isForbiddenAccess(JavaAccess<?> access) {
    return FORBIDDEN_MEMBERS.stream().anyMatch(access.getTarget().getFullName()::matches);
  }

  record UsesThread(Thread thread) {}

  record UsesLock(ReentrantLock lock) {}

  record UsesSocket(Socket socket) {}

  record UsesKafka(TopicPartition partition) {}

  static final class UsesMonitor {
    synchronized void acquireMonitor() {}
  }

  static final class UsesMonotonicClock {
    LongSupplier getClock() {
      return System::nanoTime;
    }
  }

  static final class UsesWallClock {
    Instant getTime() {
      return Instant.now();
    }
  }

  static final class UsesUnseededRandom {
    Random createRandom() {
      return new Random();
    }
  }
}
