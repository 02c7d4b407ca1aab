package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;

/** Finds the position through which a plan store must reach to replace a stopped member's log. */
public final class LogInspector {
  private final FieldCodec fields;
  private long requiredPosition;
  private boolean isFirstVersion;
  private boolean hasWitnessMark;
  private boolean hasPromise;

  public LogInspector(int memberCount) {
    this.fields = new FieldCodec(memberCount);
  }

  /** Takes the next record of the log, in {@link RecordFormat}. */
  public void inspectRecord(ByteBuffer record) {
    ByteBuffer input = record.slice();
    isFirstVersion = RecordFormat.readVersion(input) == RecordFormat.FIRST_VERSION;
    while (input.hasRemaining()) {
      requiredPosition = Math.max(requiredPosition, readRequiredPosition(input));
    }
  }

  /** Returns the highest position of any payload that the log has held, committed or not. */
  public long getRequiredPosition() {
    return requiredPosition;
  }

  /** Returns whether a recovery has ended with this log, so it is not that of an emptied disk. */
  public boolean isWitness() {
    return isFirstVersion ? hasPromise : hasWitnessMark;
  }

  /** Returns whether the log shows that its group has run. */
  public boolean hasPromise() {
    return hasPromise;
  }

  private long readRequiredPosition(ByteBuffer input) {
    byte code = input.get();
    return switch (code) {
      case RecordFormat.MEMBER -> {
        input.get();
        fields.readIncarnations(input);
        yield FieldCodec.readUnsigned(input, "originPosition");
      }
      case RecordFormat.WITNESS -> {
        hasWitnessMark = input.get() != 0;
        yield 0;
      }
      case RecordFormat.FORCED_RECOVERY -> RecordFormat.readLossBound(input);
      case RecordFormat.RESUMPTION_COUNT -> {
        input.getLong();
        yield 0;
      }
      case RecordFormat.PROMISE -> {
        fields.readStream(input);
        hasPromise |= fields.readBallot(input) != 0;
        yield 0;
      }
      case RecordFormat.FENCE -> {
        fields.readStream(input);
        fields.readFences(input);
        yield 0;
      }
      case RecordFormat.SEGMENT ->
          fields.readSegment(input).entries().stream()
              .filter(entry -> entry.kind == EntryKind.PAYLOAD)
              .mapToLong(entry -> entry.position)
              .max()
              .orElse(0);
      case RecordFormat.RESET, RecordFormat.BASE -> {
        fields.readStream(input);
        yield fields.readBase(input).maxPayloadPosition();
      }
      default -> throw new MalformedDataException("log record has unknown operation code " + code);
    };
  }
}
