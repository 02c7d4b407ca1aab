package com.nightjar.skyway.client;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;

/** Makes each address of a host name an endpoint, because the JDK's client tries only the first. */
final class EndpointAddresses {
  private EndpointAddresses() {}

  /**
   * Returns the configured endpoints, and then their further addresses. The user info of those is
   * the host name, which the certificate may have instead of the address.
   */
  static List<URI> listEndpoints(ClientConfig config) {
    List<URI> endpoints = new ArrayList<>(config.endpoints());
    for (URI endpoint : config.endpoints()) {
      // A public CA also certifies addresses, and the resolver could name any of them.
      if (config.caCertificate() != null || endpoint.getScheme().equals("http")) {
        addFurtherAddresses(endpoint, endpoints);
      }
    }
    return endpoints;
  }

  private static void addFurtherAddresses(URI endpoint, List<URI> endpoints) {
    try {
      InetAddress[] addresses = InetAddress.getAllByName(endpoint.getHost());
      for (InetAddress address : List.of(addresses).subList(1, addresses.length)) {
        if (address.getClass().equals(addresses[0].getClass())) {
          endpoints.add(
              new URI(
                  endpoint.getScheme(),
                  endpoint.getHost(),
                  address.getHostAddress(),
                  endpoint.getPort(),
                  endpoint.getPath(),
                  null,
                  null));
        }
      }
    } catch (UnknownHostException | URISyntaxException _) {
      // The request to the name itself reports the failure.
    }
  }
}
