package io.deltaspan.cli;

import java.util.Map;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    description = "Print a completion script for bash and zsh.",
    footer = {"%nExample:", "  source <(deltaspan completion)"})
final class CompletionCommand extends BaseCommand implements Runnable {
  @Override
  public void run() {
    String script = AutoComplete.bash("deltaspan", getMain().createCommandLine(null));
    getConsole().printResult(Map.of("script", script), script);
  }
}
