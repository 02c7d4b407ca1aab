package com.nightjar.skyway.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** A client that enlarges a flow-control window only in {@link #writeWindowUpdate}. */
final class Http2TestConnection implements AutoCloseable {
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;

  record Frame(byte type, boolean isLast, int streamId, ByteBuffer payload) {
    String getText() {
      return StandardCharsets.UTF_8.decode(payload.duplicate()).toString();
    }
  }

  private final Socket socket;
  final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();

  Http2TestConnection(TestServer server) throws IOException {
    this(new Socket(InetAddress.getLoopbackAddress(), server.getNode().apiPort()));
  }

  Http2TestConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(30_000);
    socket.setTcpNoDelay(true);
    socket
        .getOutputStream()
        .write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(StandardCharsets.UTF_8));
    writeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
  }

  static Http2TestConnection connectSecurely(TestServer server, int port)
      throws IOException, GeneralSecurityException {
    SSLSocket socket =
        (SSLSocket)
            TestClient.createSslContext(server.getSecurityFiles().getCaCertificate())
                .getSocketFactory()
                .createSocket(TestServer.HOST, port);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    return new Http2TestConnection(socket);
  }

  static Http2Headers createHeaders(String method, String path) {
    return new DefaultHttp2Headers().method(method).scheme("http").authority("x").path(path);
  }

  void writeRequest(int streamId, String path, byte[] body) throws IOException, Http2Exception {
    writeHeaders(streamId, createHeaders("POST", path), false);
    writeData(streamId, body, true);
  }

  void writeHeaders(int streamId, Http2Headers headers, boolean isLast)
      throws IOException, Http2Exception {
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(streamId, headers, block);
    writeFrame(
        Http2FrameTypes.HEADERS,
        END_HEADERS | (isLast ? END_STREAM : 0),
        streamId,
        ByteBufUtil.getBytes(block));
  }

  void writeData(int streamId, byte[] data, boolean isLast) throws IOException {
    writeFrame(Http2FrameTypes.DATA, isLast ? END_STREAM : 0, streamId, data);
  }

  void writeReset(int streamId) throws IOException {
    writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, new byte[] {0, 0, 0, 8});
  }

  void writeWindowUpdate(int streamId, int byteCount) throws IOException {
    byte[] payload = ByteBuffer.allocate(Integer.BYTES).putInt(byteCount).array();
    writeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, payload);
  }

  /** Returns the next frame that concerns a request, as its stream and a description. */
  String readEvent() throws IOException, Http2Exception {
    String event;
    do {
      event = describeFrame(readFrame());
    } while (event == null);
    return event;
  }

  Frame readFrame() throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int lengthAndType = input.readInt();
    boolean isLast = (input.readByte() & END_STREAM) != 0;
    int streamId = input.readInt();
    return new Frame(
        (byte) lengthAndType,
        isLast,
        streamId,
        ByteBuffer.wrap(input.readNBytes(lengthAndType >>> 8)));
  }

  private String describeFrame(Frame frame) throws Http2Exception {
    int streamId = frame.streamId();
    String suffix = frame.isLast() ? " end" : "";
    return switch (frame.type()) {
      case Http2FrameTypes.DATA -> streamId + " " + frame.getText() + suffix;
      case Http2FrameTypes.HEADERS ->
          streamId
              + " "
              + decoder.decodeHeaders(streamId, Unpooled.wrappedBuffer(frame.payload())).status()
              + suffix;
      case Http2FrameTypes.RST_STREAM -> streamId + " reset";
      case Http2FrameTypes.GO_AWAY -> "0 go away";
      default -> null;
    };
  }

  List<String> readEvents(int count) throws IOException, Http2Exception {
    List<String> events = new ArrayList<>();
    while (events.size() < count) {
      events.add(readEvent());
    }
    return events;
  }

  /** Skips to the head of the next response. */
  String readStatus() throws IOException, Http2Exception {
    String event = readEvent();
    return event.matches("\\d+ \\d{3}") ? event : readStatus();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  void writeFrame(byte type, int flags, int streamId, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(9 + payload.length);
    frame.putInt(payload.length << 8 | type).put((byte) flags).putInt(streamId).put(payload);
    socket.getOutputStream().write(frame.array());
  }
}
