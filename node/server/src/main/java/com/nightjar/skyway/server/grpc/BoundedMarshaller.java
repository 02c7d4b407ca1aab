package com.nightjar.skyway.server.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;

/**
 * Parses no request above {@link PlanValidator#MAX_REQUEST_BYTES}. Such a request keeps only its
 * integer fields, so that a stream can refuse it by its {@code request_id} and continue.
 */
record BoundedMarshaller<T>(Marshaller<T> delegate) implements Marshaller<T> {
  /** A larger message ends its call. */
  static final int MAX_WIRE_BYTES = 16 << 20;

  /** The highest field number, which no message has. As an unknown field it marks the request. */
  private static final int OVERSIZE_FIELD_NUMBER = (1 << 29) - 1;

  private static final int MAX_RETAINED_BYTES = 256;

  static ServerServiceDefinition wrapService(ServerServiceDefinition service) {
    ServerServiceDefinition.Builder builder =
        ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
    service.getMethods().forEach(method -> builder.addMethod(wrapMethod(method)));
    return builder.build();
  }

  static void requireWithinLimit(Message request) {
    if (request.getUnknownFields().hasField(OVERSIZE_FIELD_NUMBER)) {
      throw createLimitError();
    }
  }

  static RequestException createLimitError() {
    return RequestException.createLimitExceeded(
        "the request exceeds the limit of %d MiB", PlanValidator.MAX_REQUEST_BYTES >> 20);
  }

  @Override
  public InputStream stream(T value) {
    return delegate.stream(value);
  }

  @Override
  public T parse(InputStream stream) {
    try {
      if (stream instanceof KnownLength && stream.available() <= PlanValidator.MAX_REQUEST_BYTES) {
        return delegate.parse(stream);
      }
      byte[] bytes = stream.readNBytes(PlanValidator.MAX_REQUEST_BYTES + 1);
      InputStream prefix = new ByteArrayInputStream(bytes);
      return delegate.parse(
          bytes.length <= PlanValidator.MAX_REQUEST_BYTES
              ? prefix
              : reduceRequest(new SequenceInputStream(prefix, stream)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static InputStream reduceRequest(InputStream stream) throws IOException {
    byte[] bytes = new byte[MAX_RETAINED_BYTES];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.writeBool(OVERSIZE_FIELD_NUMBER, true);
    int byteCount = output.getTotalBytesWritten();
    CodedInputStream input = CodedInputStream.newInstance(stream);
    var _ = input.pushLimit(MAX_WIRE_BYTES);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
          output.writeUInt64(WireFormat.getTagFieldNumber(tag), input.readUInt64());
          byteCount = output.getTotalBytesWritten();
        } else {
          var _ = input.skipField(tag);
        }
      }
    } catch (InvalidProtocolBufferException | CodedOutputStream.OutOfSpaceException _) {
      // The request is refused for its size, whatever else it contains.
    }
    return new ByteArrayInputStream(bytes, 0, byteCount);
  }

  private static <Q, R> ServerMethodDefinition<Q, R> wrapMethod(
      ServerMethodDefinition<Q, R> method) {
    MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
    return ServerMethodDefinition.create(
        descriptor.toBuilder()
            .setRequestMarshaller(new BoundedMarshaller<>(descriptor.getRequestMarshaller()))
            .build(),
        method.getServerCallHandler());
  }
}
