package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;

/** Finds the position through which a plan store must reach to replace a stopped member's log. */
public final class LogInspector {
  private final FieldCodec fields;
  private final StoppedLog log;
  private long requiredPosition;
  private boolean hasPromise;

  public LogInspector(int memberCount) {
    this.fields = new FieldCodec(memberCount);
    this.log = new StoppedLog(memberCount);
  }

  /** Takes the next record of the log, in {@link RecordFormat}. */
  public void inspectRecord(long sequence, ByteBuffer record) {
    log.replayRecord(sequence, record);
    ByteBuffer input = record.slice();
    RecordFormat.readVersion(input);
    while (input.hasRemaining()) {
      requiredPosition = Math.max(requiredPosition, readRequiredPosition(input));
    }
  }

  /** Returns the highest position of any payload that the log has held, committed or not. */
  public long getRequiredPosition() {
    return requiredPosition;
  }

  /** See {@link StoppedLog#isWitness}. */
  public boolean isWitness() {
    return log.isWitness();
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
        input.get();
        yield 0;
      }
      case RecordFormat.FORCED_RECOVERY -> ForcedRecovery.readFrom(input).lossBound();
      case RecordFormat.RESUMPTION_COUNT -> {
        input.getLong();
        yield 0;
      }
      case RecordFormat.MACHINES -> {
        fields.readIncarnations(input);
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
