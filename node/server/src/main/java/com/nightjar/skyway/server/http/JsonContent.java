package com.nightjar.skyway.server.http;

import com.nightjar.skyway.server.admission.RequestContent;
import com.nightjar.skyway.server.admission.WriteSummary;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** Classifies a request for admission, without parsing the body of a new flight. */
record JsonContent(Request request) implements RequestContent {
  private static final int CELL_DIGIT_COUNT = 15;
  private static final int MAX_CELL_OFFSET = 512;

  @Override
  public int getByteCount() {
    return request.body().length();
  }

  @Override
  public boolean isSubmission() {
    return request.target().route().isSubmission();
  }

  @Override
  public boolean isUrgent() {
    return switch (request.target().route()) {
      case GET_CLEARANCE, CLOSE_AREA -> true;
      case AMEND_PLAN -> isUrgentWrite(/* isAmendment= */ true);
      case SUBMIT_PLAN, SUBMIT_FLIGHT -> mayBeUrgent() && isUrgentWrite(/* isAmendment= */ false);
      case SUBMIT_FLIGHTS ->
          WriteSummary.isUrgentBatch(request.body().array(), getByteCount(), Instant.now());
      default -> false;
    };
  }

  @Override
  public boolean isRetiming() {
    return request.target().route() == Route.AMEND_PLAN
        && !WriteSummary.readJson(request.body().array(), getByteCount(), /* isAmendment= */ true)
            .hasRoute();
  }

  /** Finds the first string of 15 hexadecimal digits. */
  @Override
  public long findFirstCell() {
    byte[] body = request.body().array();
    int endIndex = Math.min(MAX_CELL_OFFSET, getByteCount() - CELL_DIGIT_COUNT);
    for (int start = 1; start < endIndex; start++) {
      if (body[start] == '8' && body[start - 1] == '"' && body[start + CELL_DIGIT_COUNT] == '"') {
        long cell = 0;
        int index = start;
        while (HexFormat.isHexDigit(body[index])) {
          cell = (cell << 4) | HexFormat.fromHexDigit(body[index++]);
        }
        if (index == start + CELL_DIGIT_COUNT) {
          return cell;
        }
      }
    }
    return 0;
  }

  @Override
  public int computeFingerprint() {
    CRC32C checksum = new CRC32C();
    checksum.update(request.body().array(), 0, getByteCount());
    return (int) checksum.getValue() ^ request.target().path().hashCode();
  }

  private boolean mayBeUrgent() {
    String text =
        new String(request.body().array(), 0, getByteCount(), StandardCharsets.ISO_8859_1);
    return containsWord(text, "replaces", 'p')
        || containsWord(text, "constraints", 'i')
        || containsWord(text, "emergency", 'g')
        || containsWord(text, "\"change\"", 'g');
  }

  /** Searches for {@code rareLetter} of {@code word}, which is faster than a substring search. */
  private static boolean containsWord(String text, String word, char rareLetter) {
    int offset = word.indexOf(rareLetter);
    for (int index = text.indexOf(rareLetter);
        index >= 0;
        index = text.indexOf(rareLetter, index + 1)) {
      if (text.startsWith(word, index - offset)) {
        return true;
      }
    }
    return false;
  }

  private boolean isUrgentWrite(boolean isAmendment) {
    return WriteSummary.readJson(request.body().array(), getByteCount(), isAmendment)
        .isUrgent(Instant.now());
  }
}
