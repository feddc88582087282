package io.deltaspan.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Stack;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.MissingParameterException;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Appends the value of a repeatable option. picocli would take an id such as -hub for -h. */
final class VertexIdConsumer implements IParameterConsumer {
  @Override
  public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
    if (arguments.isEmpty()
        || arguments.peek().equals("--")
        || command.optionsMap().containsKey(arguments.peek().split("=", -1)[0])) {
      throw new MissingParameterException(
          command.commandLine(),
          option,
          "Missing required parameter for option '%s' (%s)"
              .formatted(((OptionSpec) option).longestName(), option.paramLabel()));
    }
    if (option.getValue() == null) {
      option.setValue(new ArrayList<String>());
    }
    option.<List<String>>getValue().add(arguments.pop());
  }
}
