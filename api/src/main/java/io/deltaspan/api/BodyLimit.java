package io.deltaspan.api;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** The largest body of a route, and how to explain a refusal in the terms of its user. */
public enum BodyLimit {
  /** A few names and options. */
  SMALL(1 << 20, "the request has", "shorten its fields"),
  FILES(16 << 20, "the list of files and chunks takes", "use fewer and larger ones"),
  SOURCES(16 << 20, "the list of sources takes", "a job also takes at most 20000 sources"),
  TARGETS(
      16 << 20,
      "too many targets: with the sources, their ids take",
      "that is about 1.6 million ids of 7 characters or 760000 of 19, so split the targets or pairs among several exports"),
  DEMANDS(1 << 30, "the table of demands takes", "compress it, or write it as Parquet"),
  POINTS(16 << 20, "the points take", "send at most 100000 at a time"),
  EXCERPTS(16 << 20, "the excerpts take", "send only the ranges that the responses ask for"),
  CHUNK(UploadedChunk.MAX_SIZE_BYTES, "the uploaded chunk has", "cut the file into smaller chunks");

  public final int maxBytes;
  private final String subject;
  private final String advice;

  BodyLimit(int maxBytes, String subject, String advice) {
    this.maxBytes = maxBytes;
    this.subject = subject;
    this.advice = advice;
  }

  public void checkSize(long sizeBytes) {
    if (sizeBytes > maxBytes) {
      throw new DeltaspanException(
          ErrorCode.TOO_LARGE,
          "%s at least %d bytes, and the limit is %d bytes (%s); %s"
              .formatted(subject, sizeBytes, maxBytes, formatLimit(), advice));
    }
  }

  public String formatLimit() {
    return (maxBytes >> 20) + " MiB";
  }
}
