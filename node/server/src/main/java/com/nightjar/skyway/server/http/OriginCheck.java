package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;

/** An insecure cluster has no token to keep the pages of other sites from filing plans. */
final class OriginCheck {

  /** A page cannot set any of them without a preflight request, which the API never allows. */
  private static final List<RequestHeader> HOST_HEADERS =
      List.of(RequestHeader.HOST, RequestHeader.AUTHORITY, RequestHeader.FORWARDED_HOST);

  private OriginCheck() {}

  /** Raises {@link RequestException} for a browser's request from another origin. */
  static void requireSameOrigin(RequestHead head) {
    String fetchSite = head.getHeader(RequestHeader.FETCH_SITE);
    if (fetchSite != null && fetchSite.endsWith("-site")) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "Sec-Fetch-Site is \"%.32s\", expected same-origin".formatted(fetchSite));
    }
    // A browser sends Sec-Fetch-Site only to HTTPS and loopback addresses.
    String origin = head.getHeader(RequestHeader.ORIGIN);
    if (fetchSite == null && origin != null) {
      String authority = origin.substring(origin.lastIndexOf('/') + 1);
      if (HOST_HEADERS.stream().map(head::getHeader).noneMatch(authority::equalsIgnoreCase)) {
        throw new RequestException(
            ErrorCode.FORBIDDEN,
            "Origin is \"%.128s\", expected the host of Host or X-Forwarded-Host"
                .formatted(origin));
      }
    }
  }

  /**
   * Raises {@link RequestException} for a host name that another site's DNS could point at this
   * node's loopback address. A proxy marks its requests with Via, which a page cannot set.
   */
  static void requireLocalHost(RequestHead head) {
    String authority = head.getHeader(RequestHeader.AUTHORITY);
    if (authority == null) {
      authority = head.getHeader(RequestHeader.HOST);
    }
    if (authority == null || head.getHeader(RequestHeader.VIA) != null) {
      return;
    }
    int portIndex = authority.indexOf(':', authority.indexOf(']') + 1);
    String host = portIndex < 0 ? authority : authority.substring(0, portIndex);
    if (host.contains(".")
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)
        && !host.endsWith(".localhost")) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "Host is \"%.128s\", expected localhost or an IP address at an insecure node on loopback; a proxy must add Via"
              .formatted(authority));
    }
  }

  static boolean isLoopbackHost(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equalsIgnoreCase("localhost") : address.isLoopbackAddress();
  }
}
