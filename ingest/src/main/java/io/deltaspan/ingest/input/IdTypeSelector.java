package io.deltaspan.ingest.input;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.ingest.input.Agreement.Proposal;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.edges.EndpointColumns;
import io.deltaspan.tables.edges.EndpointColumns.Name;
import io.deltaspan.tables.edges.IdType;
import io.deltaspan.tables.edges.ParsedChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Chooses the one id type of a snapshot from the vertex ids of all workers. */
record IdTypeSelector(Exchange exchange, ParsedInput input, IdType option) {
  /** Returns whether the ids are text, adding to {@code notes} why. A collective call. */
  boolean selectText(List<String> notes) {
    Optional<String> text =
        option == IdType.AUTO ? locateFirst(EndpointColumns::findText) : Optional.empty();
    if (option == IdType.TEXT || text.isPresent()) {
      text.ifPresent(
          id ->
              notes.add(
                  id
                      + " is not an integer from 0 to 2^63 - 1 in plain digits, so all vertex ids are text"));
      refuseCommentedRows();
      locateFirst(EndpointColumns::findMissingValue)
          .ifPresent(
              id ->
                  notes.add(
                      id
                          + " may be a missing value, but is read as one vertex that joins all rows with it"));
      return true;
    }
    input
        .getOwnChunks()
        .values()
        .forEach(parsed -> parsed.getEndpoints().convertToIntegers(option == IdType.INTEGER));
    Optional<String> name = locateFirst(EndpointColumns::findName);
    if (name.isPresent()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          name.get()
              + (option == IdType.INTEGER
                  ? " is not an integer from 0 to 2^63 - 1 without leading zeros, as --id-type integer requires"
                  : " may be a missing value, a reformatted integer or text; correct it, or pass"
                      + " --id-type integer to read 1e+05 as 100000, or --id-type text to keep ids as written"));
    }
    return false;
  }

  /** Among text ids, a line such as {@code #12,#13,5} may be a row, and must not vanish. */
  private void refuseCommentedRows() {
    List<Proposal> lines = new ArrayList<>();
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) ->
                parsed
                    .getFirstCommentedRow()
                    .ifPresent(
                        line ->
                            lines.add(
                                Proposal.ofText(chunk.index(), input.describeLine(chunk, line)))));
    Optional<Proposal> first = new Agreement(exchange).selectFirst(lines);
    if (first.isPresent()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          first.get().getText()
              + ": the line may be a comment or a row whose text id starts like one; remove the"
              + " line, or quote the id");
    }
  }

  private Optional<String> locateFirst(Function<EndpointColumns, Optional<Name>> finder) {
    List<Proposal> rows = new ArrayList<>();
    for (Map.Entry<InputPlan.Chunk, ParsedChunk> entry : input.getOwnChunks().entrySet()) {
      Optional<Name> name = finder.apply(entry.getValue().getEndpoints());
      if (name.isPresent()) {
        Proposal row = input.proposeRow(entry.getKey(), name.get().row());
        rows.add(Proposal.ofText(row.order(), row.getText() + ": " + name.get().description()));
        break;
      }
    }
    return new Agreement(exchange).selectFirst(rows).map(Proposal::getText);
  }
}
