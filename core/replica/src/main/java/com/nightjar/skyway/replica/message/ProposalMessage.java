package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.replica.MessageCategory;
import java.util.List;

/** What one node's sequencer sends to another's, on {@link MessageCategory#PROPOSAL}. */
public sealed interface ProposalMessage extends WireMessage {
  MessageCodec<ProposalMessage> CODEC =
      new MessageCodec<>(
          List.of(
              new MessageCodec.Type<>(0, Relay.class, reader -> new Relay(reader.readBytes())),
              new MessageCodec.Type<>(
                  1, PacketInterval.class, reader -> new PacketInterval(reader.readVarint())),
              new MessageCodec.Type<>(
                  2, ClockRequest.class, reader -> new ClockRequest(reader.readLong())),
              new MessageCodec.Type<>(
                  3,
                  ClockResponse.class,
                  reader ->
                      new ClockResponse(
                          reader.readLong(),
                          reader.readLong(),
                          reader.readLong(),
                          reader.readLong())),
              new MessageCodec.Type<>(
                  4, Forward.class, reader -> new Forward(Proposal.readFrom(reader))),
              new MessageCodec.Type<>(
                  5,
                  Part.class,
                  reader -> new Part(reader.readLong(), EntryPayload.readFrom(reader))),
              new MessageCodec.Type<>(
                  6,
                  PartRejected.class,
                  reader ->
                      new PartRejected(reader.readLong(), reader.readLong(), reader.readInt())),
              new MessageCodec.Type<>(
                  7,
                  ForwardedFrame.class,
                  reader ->
                      new ForwardedFrame(
                          reader.readInt(),
                          reader.readInt(),
                          reader.readBoolean(),
                          reader.readBytes()))));

  /** Asks another region's node of the same shard to stamp a plan. */
  record Forward(Proposal proposal) implements ProposalMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      proposal.writeTo(writer);
    }
  }

  /** Asks a node of another shard to append an attempt that the sender has stamped. */
  record Part(long position, EntryPayload payload) implements ProposalMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      payload.writeTo(writer.writeLong(position));
    }
  }

  /**
   * The part at {@code position} was not appended.
   *
   * @param bound the stream appends only above this position
   * @param preferredRegion the region whose node of the same shard should get the next parts
   */
  record PartRejected(long position, long bound, int preferredRegion) implements ProposalMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeLong(position).writeLong(bound).writeVarint(preferredRegion);
    }
  }

  /** Asks a node of another shard for its clocks, at a monotonic time of the sender. */
  record ClockRequest(long requestedAtMicros) implements ProposalMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeLong(requestedAtMicros);
    }
  }

  /** The service time, the position clock and the quorum floor of a voter. */
  record ClockResponse(
      long requestedAtMicros, long serviceMicros, long positionMicros, long floorMicros)
      implements ProposalMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer
          .writeLong(requestedAtMicros)
          .writeLong(serviceMicros)
          .writeLong(positionMicros)
          .writeLong(floorMicros);
    }
  }

  /** The minimum time between two packets to the sender, until its next such message. */
  record PacketInterval(long micros) implements ProposalMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeVarint(micros);
    }
  }

  /** Carries a replication frame past a broken link. The target of a request replies in kind. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record ForwardedFrame(int sourceRegion, int targetRegion, boolean isRequest, byte[] frame)
      implements ProposalMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeVarint(sourceRegion).writeVarint(targetRegion);
      writer.writeBoolean(isRequest).writeBytes(frame);
    }
  }

  /** Carries an encoded batch of {@link PeerMessage}s. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record Relay(byte[] batch) implements ProposalMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeBytes(batch);
    }
  }
}
