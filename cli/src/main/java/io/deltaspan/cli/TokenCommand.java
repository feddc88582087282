package io.deltaspan.cli;

import io.deltaspan.api.Token;
import io.deltaspan.api.TokenRequest;
import io.deltaspan.cli.launcher.ByteSizeConverter;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.OutputFiles;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Create, list and revoke the users' tokens. Needs an administrator's token.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", "  deltaspan token create ada --output ada.json"})
final class TokenCommand extends BaseCommand {
  @Command(
      name = "create",
      description = "Create a user's token. It is shown only once.",
      footer = {
        "%nExample:",
        "  deltaspan token create ada --output ada.json",
        "  deltaspan job list --config ada.json",
        "  deltaspan token create prometheus --role monitor"
      })
  void createToken(
      @Parameters(paramLabel = "NAME", description = "The user who will own the token's jobs.")
          String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              description =
                  "monitor: metrics and status. reader: also jobs and data. analyst (default): also submits, and deletes their own. admin: everything.")
          @Nullable Role role,
      @Option(names = "--admin", description = "The same as --role admin.") boolean admin,
      @Option(
              names = "--max-priority",
              paramLabel = "PRIORITY",
              description =
                  "The highest priority of the token's jobs: low, normal (default) or high.")
          @Nullable Priority maxPriority,
      @Option(
              names = "--max-storage",
              paramLabel = "SIZE",
              converter = ByteSizeConverter.class,
              description = "Refuse the user's jobs beyond this size in 'usage', such as 200g.")
          @Nullable Long maxStorageBytes,
      @Option(
              names = "--expires-after",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "The token's lifetime, such as 90d.")
          @Nullable Duration lifetime,
      @Option(
              names = "--inherit",
              description = "Own the jobs and snapshots of revoked tokens of this name.")
          boolean inherit,
      @Option(
              names = "--output",
              paramLabel = "FILE",
              description =
                  "Write the user's client.json instead of printing the token; - is standard output.")
          @Nullable Path outputFile) {
    ClientConfig config = getMain().readConfig();
    boolean printsConfig = outputFile != null && OutputFiles.isStandardOutput(outputFile);
    if (outputFile != null && !printsConfig) {
      requireUsage(!Files.exists(outputFile), "--output " + outputFile + " already exists");
      Path directory = outputFile.toAbsolutePath().resolveSibling(".");
      requireUsage(Files.isWritable(directory), "cannot write --output " + outputFile);
    }
    DeltaspanClient client = getMain().createClient(config);
    ClientConfig current = ClusterCommand.refreshAddresses(config, client);
    Token token =
        client.createToken(
            new TokenRequest(
                name,
                role,
                admin,
                inherit,
                maxPriority,
                maxStorageBytes,
                lifetime == null ? null : lifetime.toSeconds()));
    String secret = Objects.requireNonNull(token.token());
    if (outputFile == null) {
      getConsole().printResult(token, secret);
      return;
    }
    ClientConfig userConfig = new ClientConfig(current.addresses(), secret, config.certificate());
    if (printsConfig) {
      getConsole().printResult(userConfig, Json.MAPPER.valueToTree(userConfig).toPrettyString());
      return;
    }
    userConfig.write(outputFile);
    getConsole().printResult(token.withoutSecret(), "wrote " + outputFile + " for " + name);
  }

  @Command(
      name = "list",
      description = "List the tokens' names and roles.",
      footer = {"%nExample:", "  deltaspan token list --json"})
  void listTokens() {
    List<Token> tokens = createClient().listTokens();
    TextTable table =
        new TextTable().addRow("name", "admin", "created_at", "role", "max_priority", "expires_at");
    tokens.forEach(
        token ->
            table.addRow(
                token.name(),
                token.admin(),
                token.createdAt(),
                token.role(),
                token.maxPriority(),
                Objects.toString(token.expiresAt(), "-")));
    getConsole().printResult(tokens, table.toString());
  }

  @Command(
      name = "revoke",
      description = "Revoke a token within 5 s. The user's jobs and snapshots stay.",
      footer = {"%nExample:", "  deltaspan token revoke ada"})
  void revokeToken(
      @Parameters(paramLabel = "NAME", description = "The token's name.") String name) {
    createClient().revokeToken(name);
    getConsole().printResult(Map.of("revoked", name), "revoked token " + name);
  }
}
