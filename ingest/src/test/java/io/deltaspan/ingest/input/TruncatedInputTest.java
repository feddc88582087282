package io.deltaspan.ingest.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.deltaspan.api.LoadRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class TruncatedInputTest extends LoadFixture {
  private static final int GZIP_HEADER_BYTES = 10;

  private static byte[] compressGzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  /** Adds to each member the extra field BC, which holds the member's size less one. */
  private static byte[] compressBgzip(String... texts) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String text : texts) {
      byte[] plain = compressGzip(text);
      ByteBuffer member = ByteBuffer.allocate(plain.length + 8).order(ByteOrder.LITTLE_ENDIAN);
      member.put(plain, 0, GZIP_HEADER_BYTES).put(3, (byte) 4).putShort((short) 6);
      member.put("BC".getBytes(UTF_8)).putShort((short) 2).putShort((short) (member.limit() - 1));
      bytes.write(member.put(plain, GZIP_HEADER_BYTES, member.remaining()).array());
    }
    return bytes.toByteArray();
  }

  private LoadRequest createPipeRequest(byte[] bytes) {
    return createRequest(new LoadRequest.InputFile("a", upload("a", bytes).chunks(), true));
  }

  @Test
  void refusesBgzipFileThatIsCutBetweenMembers() throws IOException {
    assertThat(load(upload("a", compressBgzip("1,2,3\n", "2,3,4\n", ""))).edges()).hasSize(2);
    assertThat(load(upload("a", compressBgzip("1,2,3\n"))).error()).contains("truncated", "bgzip");
  }

  @Test
  void refusesPzstdFileThatIsCutInsideARow() {
    byte[] frame = Zstd.compress("1,2,3\n2,3,4".getBytes(UTF_8));
    ByteBuffer file = ByteBuffer.allocate(12 + frame.length).order(ByteOrder.LITTLE_ENDIAN);
    file.putInt(0x184d2a50).putInt(4).putInt(frame.length).put(frame);
    assertThat(load(upload("a", file.array())).error())
        .contains("line 2", "--allow-missing-newline");
    assertThat(load(upload("a", frame)).edges()).hasSize(2);
  }

  @Test
  void refusesCompressedPipeThatIsCutInsideARow() throws IOException {
    LoadRequest request = createPipeRequest(compressGzip("1,2,3\n2,3,4"));
    assertThat(load(request).error()).contains("line 2", "--allow-missing-newline");
    assertThat(load(request.withField("allow_missing_newline", true)).edges()).hasSize(2);
    assertThat(load(createPipeRequest(compressGzip("1,2,3\n2,3,45\n"))).edges()).hasSize(2);
  }

  @Test
  void refusesFileThatIsCutBeforeItsLastColumn() {
    String text = "u,v,km,name\n" + "1,2,35,road\n".repeat(100) + "2,3,4";
    assertThat(load(upload("a", text)).error()).contains("a, line 102: ", "may be truncated");
    assertThat(
            load(createRequest(upload("a", text)).withField("allow_missing_newline", true)).edges())
        .hasSize(101);
  }

  @Test
  void refusesFileThatIsCutBeforeAFilledColumnAndAnEmptyOne() {
    String text = "u,v,km,name,note\n" + "1,2,35,road,\n".repeat(100) + "2,3,4";
    assertThat(load(upload("a", text)).error()).contains("a, line 102: ", "may be truncated");
  }

  @Test
  void refusesFileThatIsCutBeforeASparseColumn() {
    String text = "u,v,km,name\n" + "1,2,35,road\n".repeat(99) + "1,2,35,\n2,3,4";
    assertThat(load(upload("a", text)).error()).contains("may be truncated");
  }

  @Test
  void loadsCompleteFilesWithoutAFinalNewline() {
    String rows = "u,v,km,name\n" + "1,2,3.5,road\n".repeat(100);
    assertThat(
            List.of(
                rows + "2,3,4,road",
                rows + "2,3,4,",
                rows + "2,3,4\n",
                rows + "2,3,4\n# end",
                "u,v,km\n" + "1,2,3.5\n".repeat(100) + "2,3,4",
                "name,u,v,km\n" + "road,1,2,3\n".repeat(100) + "\"a\nb\",2,3,4"))
        .allSatisfy(text -> assertThat(load(upload("a", text)).error()).isEmpty());
  }
}
