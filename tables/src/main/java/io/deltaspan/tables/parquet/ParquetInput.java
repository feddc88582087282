package io.deltaspan.tables.parquet;

import dev.hardwood.InputFile;
import io.deltaspan.tables.FileContent;
import java.nio.ByteBuffer;
import java.util.Objects;

/** Gives the Parquet library the footer of a file. */
record ParquetInput(FileContent file) implements InputFile {

  @Override
  public ByteBuffer readRange(long offset, int length) {
    Objects.checkFromToIndex(offset, offset + length, file.getSizeBytes());
    return ByteBuffer.wrap(file.readRange(offset, length));
  }

  @Override
  public void open() {}

  @Override
  public long length() {
    return file.getSizeBytes();
  }

  @Override
  public String name() {
    return file.getName();
  }

  @Override
  public void close() {}
}
