package io.deltaspan.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Every command's help has an example, and every example parses. */
class HelpTest {
  private static final Pattern EXAMPLE = Pattern.compile("deltaspan ([a-z][^|&>)#\\n\"]*)");

  private static CommandLine createModel() {
    return new Main(OutputStream.nullOutputStream(), System.err).createCommandLine(null);
  }

  private static Stream<CommandLine> listWithDescendants(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(HelpTest::listWithDescendants));
  }

  static Stream<String> listCommandNames() {
    return listWithDescendants(createModel()).map(each -> each.getCommandSpec().qualifiedName());
  }

  private static String runCommand(String commandLine) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ByteArrayOutputStream error = new ByteArrayOutputStream();
    String[] arguments = commandLine.replaceFirst("deltaspan ", "").split(" ");
    assertThat(Main.runCommand(output, new PrintStream(error), arguments)).isZero();
    assertThat(error.toByteArray()).isEmpty();
    return output.toString(StandardCharsets.UTF_8);
  }

  @ParameterizedTest
  @MethodSource("listCommandNames")
  void showsValidExamples(String name) {
    String help = runCommand(name + " --help");
    assertThat(help).contains("\nExample");
    List<String> examples =
        help.substring(help.indexOf("\nExample"))
            .lines()
            .filter(line -> line.startsWith("  "))
            .flatMap(line -> EXAMPLE.matcher(line).results())
            .map(match -> match.group(1).strip())
            .toList();
    assertThat(examples).anyMatch(example -> ("deltaspan " + example).startsWith(name));
    examples.forEach(example -> createModel().parseArgs(example.split(" +")));
    CommandLine command =
        listWithDescendants(createModel())
            .filter(each -> each.getCommandSpec().qualifiedName().equals(name))
            .findFirst()
            .orElseThrow();
    for (String line : command.getCommandSpec().usageMessage().footer()) {
      assertThat(help).as("the example is not wrapped").contains(line.formatted());
    }
    assertThat(command.getCommandSpec().args())
        .allMatch(argument -> argument.hidden() || argument.description().length > 0);
  }

  @Test
  void acceptsHelpAsCommand() {
    assertThat(runCommand("help job list")).isEqualTo(runCommand("job list --help"));
  }

  @ParameterizedTest
  @CsvSource({"ssp, deltaspan sssp", "job, Commands:", "mst roads --nowait, --no-wait"})
  void suggestsCorrection(String typed, String expected) {
    ByteArrayOutputStream error = new ByteArrayOutputStream();
    assertThat(
            Main.runCommand(
                OutputStream.nullOutputStream(), new PrintStream(error), typed.split(" ")))
        .isEqualTo(2);
    assertThat(error.toString(StandardCharsets.UTF_8)).contains(expected);
  }

  @ParameterizedTest
  @CsvSource({"distance job-1 a -hub", "path job-1 -hub a", "sssp roads --sources a -hub"})
  void refusesArgumentThatStartsLikeTheHelpOption(String typed) {
    suggestsCorrection(typed, "'-hub'");
  }

  @ParameterizedTest
  @CsvSource({"sssp roads", "verify job-1", "export job-1 --output a.csv"})
  void acceptsSourceThatStartsLikeTheHelpOption(String command) {
    String typed = command + " --source=-hub --source a=b --source -haven --source=-5";
    CommandLine.ParseResult result = createModel().parseArgs(typed.split(" ")).subcommand();
    assertThat(result.commandSpec().findOption("--source").<List<String>>getValue())
        .containsExactly("-hub", "a=b", "-haven", "-5");
    suggestsCorrection(command + " --source", "Missing required parameter");
    suggestsCorrection(command + " --source --config=a", "Missing required parameter");
  }

  @ParameterizedTest
  @CsvSource({"job list --limit x --json", "mst roads --priority urgent --json"})
  void printsJsonErrorIfTheOptionFollowsABadValue(String typed) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrintStream error = new PrintStream(OutputStream.nullOutputStream());
    assertThat(Main.runCommand(output, error, typed.split(" "))).isEqualTo(2);
    assertThat(output.toString(StandardCharsets.UTF_8)).startsWith("{").contains("INVALID_INPUT");
  }

  @ParameterizedTest
  @CsvSource({"snaps, snapshot", "token re, revoke", "sssp roads --no-i, --no-index"})
  void completesInBash(String typed, String expected, @TempDir Path directory) throws Exception {
    Path script =
        Files.writeString(directory.resolve("completion.sh"), runCommand("deltaspan completion"));
    Process bash =
        new ProcessBuilder(
                "bash",
                "-c",
                """
                source "$0"
                COMP_LINE="deltaspan $1" COMP_WORDS=(deltaspan $1)
                COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
                _complete_deltaspan
                echo "${COMPREPLY[@]}"
                """,
                script.toString(),
                typed)
            .start();
    assertThat(new String(bash.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip())
        .isEqualTo(expected);
  }
}
