package io.deltaspan.client;

import io.deltaspan.api.LoadRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How to read the files of a load; the components are those of {@link LoadRequest}. */
public record LoadOptions(
    String name,
    @Nullable Boolean directed,
    @Nullable List<String> columns,
    @Nullable String weightType,
    @Nullable Integer weightDecimals,
    @Nullable String idType) {

  /** Detects the columns and the types of weights and ids. */
  public LoadOptions(String name, boolean directed) {
    this(name, directed, null, null, null, null);
  }

  public LoadRequest createRequest(List<LoadRequest.InputFile> files) {
    return new LoadRequest(name, directed, files, columns, weightType, weightDecimals, idType);
  }
}
