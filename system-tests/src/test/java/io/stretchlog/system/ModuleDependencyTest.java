package io.stretchlog.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.stretchlog.agent.NodeRuntime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** Enforces the module order, and the isolation that lets the simulator run production code. */
class ModuleDependencyTest {
  /** A module may depend on modules of later layers only. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("cli"),
          List.of("bench"),
          List.of("local"),
          List.of("supervisor", "kubernetes"),
          List.of("broker", "controller"),
          List.of("coordinator"),
          List.of("kafka", "agent", "monitoring"),
          List.of("partition"),
          List.of("replication", "admin"),
          List.of("health", "s3"),
          List.of("metadata", "records"),
          List.of("storage", "transport"),
          List.of("raft"));

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.stretchlog");

  @Test
  void dependenciesPointDown() {
    for (int layer = 1; layer < LAYERS.size(); layer++) {
      for (String module : LAYERS.get(layer)) {
        String[] forbiddenPackages =
            LAYERS.subList(0, layer + 1).stream()
                .flatMap(List::stream)
                .filter(other -> !other.equals(module))
                .map(ModuleDependencyTest::getPackage)
                .toArray(String[]::new);
        noClasses()
            .that()
            .resideInAPackage(getPackage(module))
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(forbiddenPackages)
            .check(CLASSES);
      }
    }
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.stretchlog.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** {@link NodeRuntime} is the exception: it supplies the real ones to a server process. */
  @Test
  void raftAndReplicationHaveNoClockThreadRandomnessOrIoOfTheirOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(
            getPackage("raft"),
            getPackage("health"),
            getPackage("replication"),
            getPackage("records"),
            getPackage("partition"),
            getPackage("agent"))
        .and()
        .doNotBelongToAnyOf(NodeRuntime.class)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, ThreadLocalRandom.class, CompletableFuture.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..", "io.netty..")
        .check(CLASSES);
  }

  private static String getPackage(String module) {
    return "io.stretchlog." + module + "..";
  }
}
