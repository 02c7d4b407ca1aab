package com.nightjar.skyway.lab;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.AndFullName.Predicates.fullNameMatching;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.ClassesShould;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enforces the module layering, and the determinism that the simulator relies on. */
final class ArchitectureTest {
  private static final String ROOT_PACKAGE = "com.nightjar.skyway";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(ROOT_PACKAGE);

  @ParameterizedTest
  @CsvSource({
    "model,       model",
    "solver,      solver model",
    "sharding,    sharding model",
    "membership,  membership model",
    "engine,      engine model solver",
    "link,        link",
    "replication, replication link",
    "storage,     storage model",
    "replica,     replica model membership engine link replication storage",
    "api,         api model membership",
    "analysis,    analysis model solver api",
    "client,      client model api",
    "importer,    importer model api",
    "server,      server link model membership sharding solver engine replication storage replica api analysis importer",
    "checker,     checker model solver api analysis workload",
    "simulator,   simulator link checker api model membership solver engine replication storage replica analysis",
    "bench,       bench checker storage model solver engine api analysis client workload",
    "workload,    workload model sharding api",
    "warmup,      warmup workload server model membership sharding api storage replica",
    "cli,         cli warmup workload server model membership sharding engine replication storage replica api analysis client importer",
  })
  void moduleUsesOnlyLowerModules(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAnyPackage(getPackages(module))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(ROOT_PACKAGE + "..")
                .and(DescribedPredicate.not(resideInAnyPackage(getPackages(allowedModules)))))
        .allowEmptyShould(true)
        .check(CLASSES);
  }

  /** The coordinator, the sequencer and the partitions know each other only through messages. */
  @ParameterizedTest
  @CsvSource({
    "status,      status",
    "message,     message status",
    "peer,        peer message status",
    "sequencer,   sequencer message status",
    "admission,   admission peer message status",
    "coordinator, coordinator peer message status",
    "history,     history peer message status",
    "partition,   partition history peer message status",
  })
  void replicaPackageUsesOnlyLowerPackages(String name, String allowedNames) {
    noClasses()
        .that()
        .resideInAnyPackage(getPackages("replica." + name))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(ROOT_PACKAGE + ".replica.*")
                .and(
                    DescribedPredicate.not(
                        resideInAnyPackage(
                            getPackages(allowedNames.replaceAll("\\w+", "replica.$0"))))))
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "request,       configuration read filing flight closure feed admin",
    "configuration, read filing flight closure feed admin",
    "read,          filing flight closure feed admin",
    "filing,        flight closure feed admin",
    "closure,       flight feed admin",
    "feed,          filing flight closure admin",
    "admin,         flight closure feed",
  })
  void servicePackageUsesNoHigherPackage(String name, String higherNames) {
    String forbiddenNames = higherNames + " service http grpc runtime";
    noClasses()
        .that()
        .resideInAnyPackage(getPackages("server." + name))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(getPackages(forbiddenNames.replaceAll("\\w+", "server.$0")))
        .check(CLASSES);
  }

  @Test
  void coordinatorAndSequencerUseNoStore() {
    noClasses()
        .that()
        .resideInAnyPackage(getPackages("replica.coordinator replica.sequencer"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(getPackages("storage"))
        .check(CLASSES);
  }

  @Test
  void deterministicCoreUsesNoThreadsSocketsOrFiles() {
    selectDeterministicCore()
        .dependOnClassesThat(
            resideInAnyPackage("java.net..", "java.nio.channels..", "java.nio.file..", "io.netty..")
                .or(nameMatching("java\\.io\\.(File|RandomAccessFile).*"))
                .or(nameMatching("java\\.lang\\.Thread|java\\.util\\.Timer"))
                .or(nameMatching("java\\.util\\.concurrent\\..*(Executor|ForkJoin).*")))
        .check(CLASSES);
  }

  @Test
  void deterministicCoreReadsNoClock() {
    selectDeterministicCore()
        .callMethodWhere(
            target(
                fullNameMatching(
                    "java\\.lang\\.System\\.(currentTimeMillis|nanoTime).*"
                        + "|java\\.time\\..*\\.(now|system\\w*)\\(.*")))
        .check(CLASSES);
  }

  @Test
  void deterministicCoreUsesNoUnseededRandomness() {
    selectDeterministicCore()
        .callCodeUnitWhere(
            target(
                fullNameMatching(
                    "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)"
                        + "|.*\\.(Math\\.random|UUID\\.randomUUID|System\\.identityHashCode)\\(.*"
                        + "|.*\\.(ThreadLocalRandom|SecureRandom|IdentityHashMap)\\..*")))
        .check(CLASSES);
  }

  @Test
  void onlyBenchmarksUseConsensusLibrary() {
    noClasses()
        .that()
        .resideOutsideOfPackages(getPackages("bench"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(CLASSES);
  }

  private static ClassesShould selectDeterministicCore() {
    return noClasses()
        .that()
        .resideInAnyPackage(getPackages("model solver membership engine link replication replica"))
        .should();
  }

  private static String[] getPackages(String moduleNames) {
    return Stream.of(moduleNames.split(" "))
        .map(module -> ROOT_PACKAGE + "." + module + "..")
        .toArray(String[]::new);
  }
}
