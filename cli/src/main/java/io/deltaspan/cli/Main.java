package io.deltaspan.cli;

import io.deltaspan.api.ErrorResponse;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.JobFailedException;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Release;
import io.deltaspan.tables.PartFiles;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code deltaspan} command: global options, dispatch and exit codes. */
@Command(
    name = "deltaspan",
    description = "Exact shortest paths and minimum spanning trees on a cluster.",
    versionProvider = Main.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExample:",
      "  deltaspan cluster start",
      "  deltaspan load roads.csv --name roads --undirected",
      "  deltaspan sssp roads --sources-file depots.txt",
      "  deltaspan export JOB --output distances.csv",
      "%nExit codes: 0 success; 1 failed job or internal error; 2 bad usage or input;",
      "3 busy; 4 cluster unreachable; 5 job too large for the cluster."
    })
public final class Main {
  private static final int HELP_WIDTH = 100;
  private static final Map<String, Class<?>> COMMANDS = listCommands();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      scope = ScopeType.INHERIT,
      description = "A client.json or its directory (default: $DELTASPAN_CONFIG or ~/.deltaspan).")
  @Nullable Path configFile;

  @Option(
      names = "--json",
      scope = ScopeType.INHERIT,
      description = "Write one JSON document to standard output.")
  boolean json;

  private final OutputStream standardOutput;
  private final PrintStream standardError;

  Main(OutputStream standardOutput, PrintStream standardError) {
    this.standardOutput = standardOutput;
    this.standardError = standardError;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"deltaspan " + Release.VERSION};
    }
  }

  private static Map<String, Class<?>> listCommands() {
    Map<String, Class<?>> commands = new LinkedHashMap<>();
    commands.put("demo", DemoCommand.class);
    commands.put("cluster", ClusterCommand.class);
    commands.put("node", NodeCommand.class);
    commands.put("load", LoadCommand.class);
    commands.put("generate", GenerateCommand.class);
    commands.put("snap", SnapCommand.class);
    commands.put("sssp", SsspCommand.class);
    commands.put("mst", MstCommand.class);
    commands.put("job", JobCommand.class);
    commands.put("snapshot", SnapshotCommand.class);
    commands.put("prune", PruneCommand.class);
    commands.put("export", ExportCommand.class);
    commands.put("flows", FlowsCommand.class);
    commands.put("server-export", ServerExportCommand.class);
    commands.put("distance", DistanceCommand.class);
    commands.put("path", PathCommand.class);
    commands.put("verify", VerifyCommand.class);
    commands.put("backup", BackupCommand.class);
    commands.put("token", TokenCommand.class);
    commands.put("usage", UsageCommand.class);
    commands.put("audit", AuditCommand.class);
    commands.put("dashboard", DashboardCommand.class);
    commands.put("completion", CompletionCommand.class);
    return commands;
  }

  public static void main(String[] arguments) {
    if (arguments.length > 0 && !arguments[0].equals("node")) {
      StartupPreloader.startPreloading(List.of(arguments));
    }
    OutputStream standardOutput = new FileOutputStream(FileDescriptor.out);
    System.exit(runCommand(standardOutput, System.err, arguments));
  }

  /** Runs one command line and returns its exit code. */
  public static int runCommand(
      OutputStream standardOutput, PrintStream standardError, String... arguments) {
    if (arguments.length > 0 && arguments[0].equals("help")) {
      Stream<String> command = Stream.of(arguments).skip(1);
      arguments = Stream.concat(command, Stream.of("--help")).toArray(String[]::new);
    }
    Main main = new Main(standardOutput, standardError);
    // Building a command's model is slow, so the others are skipped when the command is evident.
    String selected =
        arguments.length > 0 && COMMANDS.containsKey(arguments[0]) ? arguments[0] : null;
    boolean isServerSide = List.of(arguments).contains("--server-side");
    return main.createCommandLine(selected)
        .registerConverter(
            Path.class,
            text -> isServerSide && text.startsWith("s3://") ? Path.of(text) : parsePath(text))
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setUsageHelpWidth(HELP_WIDTH)
        .setOut(new PrintWriter(standardOutput, true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(standardError, true, StandardCharsets.UTF_8))
        .setParameterExceptionHandler(main::reportUsageError)
        .setExecutionExceptionHandler((failure, command, result) -> main.reportFailure(failure))
        .execute(arguments);
  }

  private static Path parsePath(String text) {
    try {
      PartFiles.refuseUrl(text);
      return Path.of(text);
    } catch (DeltaspanException failure) {
      throw new CommandLine.TypeConversionException(failure.getMessage());
    }
  }

  /** Returns the model of the command named {@code selected}, or of all commands. */
  CommandLine createCommandLine(@Nullable String selected) {
    CommandLine commandLine = new CommandLine(this);
    COMMANDS.forEach(
        (name, type) -> {
          if (selected == null || selected.equals(name)) {
            commandLine.addSubcommand(name, type);
          }
        });
    return commandLine;
  }

  static Path getDefaultDataDirectory() {
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return Path.of(home, ".deltaspan");
  }

  DeltaspanClient createClient() {
    return createClient(readConfig());
  }

  DeltaspanClient createClient(ClientConfig config) {
    return StartupPreloader.takeClient(config)
        .orElseGet(() -> new DeltaspanClient(config))
        .setRetryListener(message -> standardError.println("note: " + message));
  }

  /** Returns the file that the option or the environment names, or null if neither does. */
  static @Nullable Path findSelectedConfig(@Nullable Path option) {
    String variable = System.getenv().getOrDefault("DELTASPAN_CONFIG", "");
    if (option == null && variable.isEmpty()) {
      return null;
    }
    Path path = option != null ? option : Path.of(variable);
    return Files.isDirectory(path) ? path.resolve(ClientConfig.FILE_NAME) : path;
  }

  /** Returns the selected file, or else the default one. */
  static Path findConfigFile(@Nullable Path option) {
    Path selectedFile = findSelectedConfig(option);
    if (selectedFile != null) {
      return selectedFile;
    }
    Path file = ClusterDirectoryOption.getDefaultConfigFile();
    if (!Files.exists(file)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          file
              + " does not exist: run 'deltaspan cluster start', or name a cluster's client.json with --config or DELTASPAN_CONFIG");
    }
    return file;
  }

  ClientConfig readConfig() {
    return ClientConfig.read(findConfigFile(configFile));
  }

  Console getConsole() {
    return new Console(standardOutput, standardError, json);
  }

  private int reportUsageError(CommandLine.ParameterException failure, String[] arguments) {
    // The parser stops at the first bad value, which may precede the option.
    json |= Stream.of(arguments).takeWhile(text -> !text.equals("--")).anyMatch("--json"::equals);
    CommandLine command = failure.getCommandLine();
    String message = String.valueOf(failure.getMessage()).replaceFirst("^Error: ", "");
    List<String> unmatched =
        command.getUnmatchedArguments().stream().filter(text -> text.matches("-[^-].*")).toList();
    if (failure instanceof CommandLine.MissingParameterException && !unmatched.isEmpty()) {
      message +=
          "; '%s' was read as an unknown option; put -- before an id that starts with a dash"
              .formatted(unmatched.getFirst());
    }
    int exitCode = reportFailure(new DeltaspanException(ErrorCode.INVALID_INPUT, message));
    if (CommandLine.UnmatchedArgumentException.printSuggestions(failure, standardError)
        || command.getSubcommands().isEmpty()) {
      standardError.println(
          "Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    } else {
      command.usage(standardError);
    }
    return exitCode;
  }

  private int reportFailure(Exception thrown) {
    DeltaspanException failure = DeltaspanException.from(thrown);
    // The error of a node has no cause.
    if (DeltaspanException.isOutOfMemory(failure.getCause())) {
      failure =
          new DeltaspanException(
              ErrorCode.INTERNAL,
              "this command ran out of memory; give it more, as with DELTASPAN_JAVA_OPTIONS=-Xmx8g");
    }
    standardError.println("error: " + failure.getMessage());
    if (!(thrown instanceof DeltaspanException)) {
      thrown.printStackTrace(standardError);
    }
    int exitCode = failure.getExitCode();
    Object document = new ErrorResponse(failure.getCode(), failure.getMessage());
    if (failure instanceof JobFailedException failedJob) {
      document = failedJob.getJob();
      // "Busy" and "unreachable" describe a request; an accepted job has failed, or had bad input.
      exitCode = exitCode == CommandLine.ExitCode.USAGE ? exitCode : CommandLine.ExitCode.SOFTWARE;
    }
    if (json) {
      getConsole().printResult(document, "");
    }
    return exitCode;
  }
}
