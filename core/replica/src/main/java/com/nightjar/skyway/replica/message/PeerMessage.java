package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.storage.StoreBase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one node's workers send to another's. */
public sealed interface PeerMessage extends WireMessage {
  MessageCodec<PeerMessage> CODEC =
      new MessageCodec<>(
          List.of(
              new MessageCodec.Type<>(
                  0,
                  ForPartition.class,
                  reader ->
                      new ForPartition(
                          reader.readInt(), PartitionMessage.CODEC.readMessage(reader))),
              new MessageCodec.Type<>(
                  1,
                  Request.class,
                  reader ->
                      new Request(
                          reader.readInt(),
                          reader.readInt(),
                          reader.readLong(),
                          PartitionRequest.readFrom(reader))),
              new MessageCodec.Type<>(
                  2,
                  Response.class,
                  reader -> new Response(reader.readInt(), reader.readLong(), reader.readBytes())),
              new MessageCodec.Type<>(
                  3,
                  DelayReport.class,
                  reader -> new DelayReport(reader.readInt(), reader.readInt())),
              new MessageCodec.Type<>(
                  4, HistoryRequest.class, reader -> new HistoryRequest(reader.readLong())),
              new MessageCodec.Type<>(
                  5,
                  HistoryResponse.class,
                  reader ->
                      new HistoryResponse(
                          reader.readLong(),
                          reader.readLong(),
                          reader.readOptional(PlanPage::readFrom),
                          StoreBase.readFrom(reader))),
              new MessageCodec.Type<>(6, Ping.class, reader -> new Ping(reader.readInt())),
              new MessageCodec.Type<>(7, Pong.class, reader -> new Pong(reader.readInt())),
              new MessageCodec.Type<>(
                  8,
                  ShardProbe.class,
                  reader -> new ShardProbe(reader.readInt(), reader.readInt())),
              new MessageCodec.Type<>(
                  9,
                  ShardConfirmation.class,
                  reader -> new ShardConfirmation(reader.readInt(), reader.readInt())),
              new MessageCodec.Type<>(
                  10,
                  DiskReport.class,
                  reader -> new DiskReport(LevelAnnouncement.readFrom(reader))),
              new MessageCodec.Type<>(
                  11,
                  MemoryReport.class,
                  reader -> new MemoryReport(LevelAnnouncement.readFrom(reader))),
              new MessageCodec.Type<>(
                  12,
                  DeferralReport.class,
                  reader -> new DeferralReport(LevelAnnouncement.readFrom(reader))),
              new MessageCodec.Type<>(13, RetryReport.class, _ -> new RetryReport())));

  /** Addresses a message to one of the receiver's partitions. */
  record ForPartition(int partition, PartitionMessage message) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      PartitionMessage.CODEC.writeMessage(message, writer.writeVarint(partition));
    }
  }

  /** A coordinator's request to a partition of another shard. */
  record Request(int partition, int callerWorker, long callId, PartitionRequest<?> request)
      implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      request.writeTo(writer.writeVarint(partition).writeVarint(callerWorker).writeLong(callId));
    }
  }

  /** The encoded result or error of a {@link Request}. Only the caller knows the result's type. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record Response(int callerWorker, long callId, byte[] body) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeVarint(callerWorker).writeLong(callId).writeBytes(body);
    }
  }

  /** Early retries keep requests in the sender's sockets. It needs cluster version 6. */
  record RetryReport() implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {}
  }

  /**
   * The sender's measured queueing delay, and the age of its oldest unprocessed entry. Before
   * cluster version 6, {@code backlogMicros} is the delay that a new entry would have.
   */
  record DelayReport(int delayMicros, int backlogMicros) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeVarint(delayMicros).writeVarint(backlogMicros);
    }
  }

  /** Asks a gateway for the predecessor's plans above {@code after}. */
  record HistoryRequest(long after) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeLong(after);
    }
  }

  /** The answer to a {@link HistoryRequest}. {@code page} is null if the gateway's read failed. */
  record HistoryResponse(long after, long through, @Nullable PlanPage page, StoreBase base)
      implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      base.writeTo(
          writer.writeLong(after).writeLong(through).writeOptional(page, PlanPage::writeTo));
    }
  }

  /** Asks a node of the sender's group for a {@link ShardConfirmation}. */
  record ShardProbe(int callerWorker, int shard) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeVarint(callerWorker).writeVarint(shard);
    }
  }

  /** States that the sender reaches a healthy node of {@code shard}. */
  record ShardConfirmation(int callerWorker, int shard) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeVarint(callerWorker).writeVarint(shard);
    }
  }

  /** Asks for a {@link Pong}. */
  record Ping(int callerWorker) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeVarint(callerWorker);
    }
  }

  /** Carries only the health that every batch has. */
  record Pong(int callerWorker) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeVarint(callerWorker);
    }
  }

  /**
   * A node's level or, in another shard, that of its shard group. Other nodes may relay it.
   *
   * @param startNonce identifies the node's process
   * @param sequence rises with each announcement of that process
   */
  record LevelAnnouncement(int nodeIndex, long startNonce, long sequence, MemoryLevel level) {
    static LevelAnnouncement readFrom(BinaryReader reader) {
      return new LevelAnnouncement(
          reader.readInt(),
          reader.readLong(),
          reader.readVarint(),
          reader.readElement(List.of(MemoryLevel.values())));
    }

    @SuppressWarnings("EnumOrdinal") // The ordinals are the wire format.
    void writeTo(BinaryWriter writer) {
      writer
          .writeVarint(nodeIndex)
          .writeLong(startNonce)
          .writeVarint(sequence)
          .writeVarint(level.ordinal());
    }
  }

  /** Announces which plans fit in memory. */
  record MemoryReport(LevelAnnouncement announcement) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      announcement.writeTo(writer);
    }
  }

  /** Announces which plans fit on disk. */
  record DiskReport(LevelAnnouncement announcement) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      announcement.writeTo(writer);
    }
  }

  /** Announces which further plans across partitions may be deferred. */
  record DeferralReport(LevelAnnouncement announcement) implements PeerMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      announcement.writeTo(writer);
    }
  }
}
