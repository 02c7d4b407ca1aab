package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanId;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/**
 * Writes the two answers of the rush, byte for byte as {@link ResponseJson#formatResponse} does,
 * but without reflection. See journal/http-api.md.
 */
public final class ResponseWriter {
  /** The sizes of usual answers. The buffer grows for others. */
  private static final int VERDICT_BYTES = 232;

  private static final int CONFLICT_BYTES = 384;
  private static final int ENTRY_BYTES = 96;
  private static final int ID_DIGIT_COUNT = 48;
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final VarHandle WORD_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final byte[] ID = encodeText("{\"id\":");
  private static final byte[] ACTIVE = encodeText(",\"active\":true");
  private static final byte[] INACTIVE = encodeText(",\"active\":false");
  private static final byte[] REPLACED_BY = encodeText(",\"replaced_by\":");
  private static final byte[] CURRENT = encodeText(",\"current\":");
  private static final byte[] ORIGINAL_ID = encodeText(",\"original_id\":");
  private static final byte[] POSITION = encodeText(",\"position\":");
  private static final byte[] SESSION = encodeText(",\"session\":");
  private static final byte[] CONFLICT_RULE = encodeText(",\"conflict\":{\"rule\":");
  private static final byte[] CELL = encodeText(",\"cell\":");
  private static final byte[] LAYER = encodeText(",\"layer\":");
  private static final byte[] NETWORK = encodeText(",\"network\":");
  private static final byte[] SLOT_START = encodeText(",\"slot_start\":");
  private static final byte[] TARGET = encodeText(",\"target\":");
  private static final byte[] CORE = encodeText(",\"core\":");
  private static final byte[] ENTRIES = encodeText("{\"entries\":[");
  private static final byte[] ENTRY_CELL = encodeText("{\"cell\":");
  private static final byte[] UNITS = encodeText(",\"units\":");
  private static final byte[] CAPACITY = encodeText(",\"capacity\":");
  private static final byte[] APPLIED_THROUGH = encodeText(",\"applied_set\":{\"through\":");
  private static final byte[] CLOSED = encodeText("],\"closed\":");
  private static final byte[] EMPTY_ARRAY = encodeText("[]");
  private static final byte[] PLUS = encodeText(",\"plus\":");
  private static final byte[][] FIELD_BY_STATUS =
      Arrays.stream(PlanStatus.values())
          .map(status -> encodeText(",\"status\":\"" + status.getApiName() + '"'))
          .toArray(byte[][]::new);

  private byte[] bytes;
  private int length;

  private ResponseWriter(int capacity) {
    bytes = new byte[capacity];
  }

  @SuppressWarnings("EnumOrdinal") // The table is built from the same enum.
  public static ByteBuffer formatSubmitAnswer(SubmitAnswer answer) {
    if (answer.closed() != null) {
      return ByteBuffer.wrap(ResponseJson.formatResponse(answer));
    }
    ConflictAnswer conflict = answer.conflict();
    ResponseWriter writer =
        new ResponseWriter(VERDICT_BYTES + (conflict == null ? 0 : CONFLICT_BYTES));
    writer.writeRaw(ID).writeId(answer.id()).writeRaw(FIELD_BY_STATUS[answer.status().ordinal()]);
    if (answer.active() != null) {
      writer.writeRaw(answer.active() ? ACTIVE : INACTIVE);
    }
    if (answer.position() != null) {
      writer.writeRaw(POSITION).writeString(answer.position());
    }
    writer.writeRaw(SESSION).writeString(answer.session());
    if (conflict != null) {
      writer.writeConflict(conflict);
    }
    if (answer.replacedBy() != null) {
      writer.writeRaw(REPLACED_BY).writeId(answer.replacedBy());
    }
    if (answer.current() != null) {
      writer.writeRaw(CURRENT).writeId(answer.current());
    }
    if (answer.originalId() != null) {
      writer.writeRaw(ORIGINAL_ID).writeId(answer.originalId());
    }
    return writer.finishDocument();
  }

  public static ByteBuffer formatOccupancyAnswer(OccupancyAnswer answer) {
    if (!(answer.entries() instanceof OccupancyEntries entries)) {
      return ByteBuffer.wrap(ResponseJson.formatResponse(answer));
    }
    ResponseWriter writer = new ResponseWriter((entries.size() + 1) * ENTRY_BYTES);
    writer.writeRaw(ENTRIES);
    for (int index = 0; index < entries.size(); index++) {
      OccupancyEntry entry = entries.source.get(index);
      writer.writeSeparator(index).writeRaw(ENTRY_CELL).writeCell(entry.cell());
      writer.writeRaw(LAYER).writeNumber(entry.layer());
      writer
          .writeRaw(SLOT_START)
          .writeTime(Instant.ofEpochSecond(entries.airspace.getSlotStartSeconds(entry.slot())));
      writer.writeRaw(UNITS).writeNumber(entry.units());
      writer.writeRaw(CAPACITY).writeNumber(entry.capacity()).writeRaw('}');
    }
    writer
        .writeRaw(CLOSED)
        .writeRaw(
            answer.closed().isEmpty() ? EMPTY_ARRAY : ResponseJson.formatResponse(answer.closed()));
    writer.writeRaw(APPLIED_THROUGH).writeString(answer.appliedSet().through());
    return writer
        .writeRaw(PLUS)
        .writeIds(answer.appliedSet().plus())
        .writeRaw('}')
        .finishDocument();
  }

  private void writeConflict(ConflictAnswer conflict) {
    writeRaw(CONFLICT_RULE).writeString(conflict.rule().getApiName());
    if (conflict.cell() != null) {
      writeRaw(CELL).writeString(conflict.cell());
    }
    if (conflict.layer() != null) {
      writeRaw(LAYER).writeNumber(conflict.layer());
    }
    if (conflict.network() != null) {
      writeRaw(NETWORK).writeString(conflict.network());
    }
    if (conflict.slotStart() != null) {
      writeRaw(SLOT_START).writeTime(conflict.slotStart());
    }
    if (conflict.target() != null) {
      writeRaw(TARGET).writeId(conflict.target());
    }
    writeRaw(CORE).writeIds(conflict.core()).writeRaw('}');
  }

  private ResponseWriter writeIds(List<PlanId> ids) {
    writeRaw('[');
    for (int index = 0; index < ids.size(); index++) {
      writeSeparator(index).writeId(ids.get(index));
    }
    return writeRaw(']');
  }

  private ResponseWriter writeId(PlanId id) {
    if (id.equals(PlanId.REDACTED)) {
      return writeString(id.toString());
    }
    writeRaw('"').reserveBytes(ID_DIGIT_COUNT);
    writeHexDigits(id.prefix());
    writeHexDigits(id.hashHigh());
    writeHexDigits(id.hashLow());
    return writeRaw('"');
  }

  /** A valid cell has 15 digits, so a quote replaces the first of 16. */
  private void writeCell(long cell) {
    reserveBytes(2 * Long.BYTES);
    int startOffset = length;
    writeHexDigits(cell);
    bytes[startOffset] = '"';
    writeRaw('"');
  }

  private void writeHexDigits(long value) {
    WORD_VIEW.set(bytes, length, formatEightDigits(value >>> Integer.SIZE));
    WORD_VIEW.set(bytes, length + Long.BYTES, formatEightDigits(value & 0xffff_ffffL));
    length += 2 * Long.BYTES;
  }

  private static long formatEightDigits(long value) {
    long digits = (value | (value << 16)) & 0x0000_ffff_0000_ffffL;
    digits = (digits | (digits << 8)) & 0x00ff_00ff_00ff_00ffL;
    digits = (digits | (digits << 4)) & (15 * LOW_BITS);
    long letters = ((digits + 6 * LOW_BITS) >>> 4) & LOW_BITS;
    return digits + '0' * LOW_BITS + ('a' - '0' - 10) * letters;
  }

  /** Leaves any text that is not printable ASCII, or needs an escape, to Jackson. */
  private ResponseWriter writeString(String text) {
    reserveBytes(text.length() + 1);
    bytes[length] = '"';
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        return writeRaw(ResponseJson.formatResponse(text));
      }
      bytes[length + 1 + index] = (byte) character;
    }
    length += text.length() + 1;
    return writeRaw('"');
  }

  private ResponseWriter writeTime(Instant time) {
    writeRaw('"').reserveBytes(Rfc3339.MAX_TEXT_LENGTH);
    length += Rfc3339.writeTime(time, bytes, length);
    return writeRaw('"');
  }

  private ResponseWriter writeNumber(long value) {
    reserveBytes("-9223372036854775808".length());
    length = NumberOutput.outputLong(value, bytes, length);
    return this;
  }

  private ResponseWriter writeSeparator(int elementIndex) {
    return elementIndex == 0 ? this : writeRaw(',');
  }

  private ResponseWriter writeRaw(char character) {
    reserveBytes(1);
    bytes[length++] = (byte) character;
    return this;
  }

  private ResponseWriter writeRaw(byte[] text) {
    reserveBytes(text.length);
    System.arraycopy(text, 0, bytes, length, text.length);
    length += text.length;
    return this;
  }

  private ByteBuffer finishDocument() {
    writeRaw('}');
    return ByteBuffer.wrap(bytes, 0, length);
  }

  private void reserveBytes(int byteCount) {
    if (bytes.length - length < byteCount) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length + byteCount);
    }
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
