package io.deltaspan.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Maven exposes transitive dependencies, so the direction of the layers is checked here. */
class LayeringTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.deltaspan");

  private static String[] listPackages(String modules) {
    return Stream.of(modules.split(" "))
        .map(module -> "io.deltaspan." + module + "..")
        .toArray(String[]::new);
  }

  @ParameterizedTest
  @CsvSource({
    "common,    common",
    "format,    common",
    "filestore, common",
    "tables,    common format",
    "runtime,   common",
    "transport, common runtime",
    "api,       common",
    "ingest,    common format tables runtime api filestore",
    "engine,    common format runtime",
    "storage,   common transport",
    "consensus, common transport",
    "control,   common runtime transport storage consensus",
    "query,     common format tables runtime transport api ingest engine storage control",
    "jobs,      common format tables runtime transport api ingest engine storage control query"
        + " filestore",
    "server,    common format tables runtime transport api ingest engine storage consensus control"
        + " query jobs filestore",
    "client,    common tables api",
    "cli,       common tables transport api server client",
    "testing,   common format runtime transport"
  })
  void usesOnlyLowerModules(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAnyPackage(listPackages(module))
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("io.deltaspan..")
                .and(
                    JavaClass.Predicates.resideOutsideOfPackages(
                        listPackages(module + " " + allowedModules))))
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "io.netty..,               transport server.http",
    "org.apache.ratis..,       consensus",
    "dev.hardwood..,           tables.parquet",
    "de.siegmar.fastcsv..,     tables",
    "io.prometheus..,          server.metrics",
    "com.sun.net.httpserver.., cli",
    "software.amazon..,        filestore",
    "picocli..,                cli faults"
  })
  void confinesLibraryToItsModules(String libraryPackage, String modules) {
    noClasses()
        .that()
        .resideOutsideOfPackages(listPackages(modules))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage)
        .check(CLASSES);
  }

  @Test
  void engineKnowsNoSocketsOrFiles() {
    noClasses()
        .that()
        .resideInAnyPackage(listPackages("engine ingest.partition"))
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.net\\..*|java\\.nio\\.file\\..*")
        .check(CLASSES);
  }

  @Test
  void engineReadsCellsOnlyThroughItsViews() {
    noClasses()
        .that()
        .resideInAnyPackage(listPackages("engine"))
        .and()
        .haveNameNotMatching(".*\\.(CellArcs|EdgesByWeight)")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.deltaspan\\.format\\..*\\b(PackedCell|ArcCodes)")
        .check(CLASSES);
  }

  @Test
  void modulesHaveNoCycles() {
    slices().matching("io.deltaspan.(*)..").should().beFreeOfCycles().check(CLASSES);
  }
}
