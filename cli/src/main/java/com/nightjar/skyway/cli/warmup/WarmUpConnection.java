package com.nightjar.skyway.cli.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Just enough HTTP/1.1 for this program's own server. A full client would take a share of the
 * compiler's time, and one built on Netty would distort the server's type profiles.
 */
final class WarmUpConnection implements Closeable {
  private static final Pattern CONTENT_LENGTH = Pattern.compile("content-length: (\\d+)");
  private static final Pattern SESSION = Pattern.compile("\"session\":\"(\\w+)\"");
  private static final int STATUS_OFFSET = "HTTP/1.1 ".length();
  private static final int END_OF_HEADERS = 0x0d0a0d0a;

  private final Socket socket;
  private final InputStream input;
  private final OutputStream output;
  private String session = "";

  WarmUpConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream());
    output = new BufferedOutputStream(socket.getOutputStream());
  }

  /**
   * Sends a request with the latest session, and returns the status. {@code token} may be empty.
   */
  int sendRequest(String methodAndTarget, String token, byte[] body) throws IOException {
    String headers =
        methodAndTarget
            + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: "
            + body.length
            + (session.isEmpty() ? "" : "\r\nSkyway-Session: " + session)
            + (token.isEmpty() ? "" : "\r\nAuthorization: Bearer " + token)
            + "\r\n\r\n";
    output.write(headers.getBytes(ISO_8859_1));
    output.write(body);
    output.flush();
    String responseHeaders = readHeaders();
    Matcher length = CONTENT_LENGTH.matcher(responseHeaders);
    if (!length.find()) {
      throw new IOException("the answer has no content-length: " + responseHeaders);
    }
    Matcher newSession =
        SESSION.matcher(
            new String(input.readNBytes(Integer.parseInt(length.group(1))), ISO_8859_1));
    if (newSession.find()) {
      session = newSession.group(1);
    }
    return Integer.parseInt(responseHeaders, STATUS_OFFSET, STATUS_OFFSET + 3, 10);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readHeaders() throws IOException {
    StringBuilder headers = new StringBuilder();
    for (int lastBytes = 0; lastBytes != END_OF_HEADERS; ) {
      int next = input.read();
      if (next < 0) {
        throw new EOFException("the server closed the connection");
      }
      lastBytes = lastBytes << 8 | next;
      headers.append((char) next);
    }
    return headers.toString();
  }
}
