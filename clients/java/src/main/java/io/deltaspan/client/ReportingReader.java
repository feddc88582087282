package io.deltaspan.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Set;

/**
 * Passes the events of one call to a listener, one at a time, since duplicates of a request run at
 * once. A repeated attempt does not repeat its notes.
 */
final class ReportingReader<T> implements HttpCall.ResponseReader<T> {
  private final HttpCall.ResponseReader<T> contentReader;
  private final String phase;
  private final ProgressListener listener;
  private final Set<String> reportedNotes = new HashSet<>();

  ReportingReader(
      HttpCall.ResponseReader<T> contentReader, String phase, ProgressListener listener) {
    this.contentReader = contentReader;
    this.phase = phase;
    this.listener = listener;
  }

  @Override
  public T readResponse(InputStream input) throws IOException {
    return contentReader.readResponse(input);
  }

  @Override
  public synchronized void acceptProgress(double fraction) {
    listener.reportProgress(phase, fraction);
  }

  @Override
  public synchronized void acceptNote(String note) {
    if (reportedNotes.add(note)) {
      listener.reportNote(note);
    }
  }
}
