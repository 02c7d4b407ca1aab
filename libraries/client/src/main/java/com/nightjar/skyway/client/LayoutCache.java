package com.nightjar.skyway.client;

import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A client's copy of the topology, the shard map and the airspace. An outdated copy costs only a
 * forwarding step, so it is refreshed in the background while the client is in use. Thread-safe.
 */
final class LayoutCache {
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  /** {@code origin} is the address at which {@code cluster.node()} answered. */
  record View(ClusterAnswer cluster, URI origin, Router router, Airspace airspace) {}

  private final ClientConfig config;
  private final RequestSender sender;
  private final AtomicLong refreshNanos = new AtomicLong(System.nanoTime());
  private volatile View view;

  LayoutCache(ClientConfig config, RequestSender sender) {
    this.config = config;
    this.sender = sender;
    view =
        readView(
            requestDocument(
                Destination.of(EndpointAddresses.listEndpoints(config)), "/v1/cluster"));
  }

  View getView() {
    long nowNanos = System.nanoTime();
    long lastNanos = refreshNanos.get();
    if (nowNanos - lastNanos > MAX_AGE.toNanos()
        && refreshNanos.compareAndSet(lastNanos, nowNanos)) {
      Thread.startVirtualThread(this::refreshView);
    }
    return view;
  }

  Destination findDefaultDestination() {
    return getView().router().findDefaultDestination();
  }

  Destination findZoneDestination(int zone) {
    View current = getView();
    return current.router().findDestination(current.cluster().shardMap().getShard(zone));
  }

  /** Returns an airspace that has every corridor of {@code plan}, if the cluster has them. */
  Airspace getAirspace(Plan plan) {
    Airspace airspace = getView().airspace();
    if (!hasCorridors(airspace, plan)) {
      view = readView(requestCluster());
      airspace = view.airspace();
    }
    // A node that lags lacks new corridors, and the caller would refuse a plan that may be saved.
    return hasCorridors(airspace, plan)
        ? airspace
        : readAirspace(view.router(), "/v1/airspace?consistency=latest");
  }

  private static boolean hasCorridors(Airspace airspace, Plan plan) {
    try {
      for (Constraint constraint : plan.constraints()) {
        if (constraint instanceof Constraint.CorridorConstraint clause) {
          clause.corridors().forEach(airspace::getCorridor);
        }
      }
      return true;
    } catch (RequestException _) {
      return false;
    }
  }

  void refreshView() {
    try {
      HttpResponse<byte[]> response = requestCluster();
      ClusterAnswer cluster = parseCluster(response);
      ClusterAnswer known = view.cluster();
      // A restored or resharded cluster starts again at generation 0.
      if (cluster.generation() != known.generation()
          || !cluster.topology().equals(known.topology())
          || !cluster.shardMap().equals(known.shardMap())
          || !cluster.lostRanges().equals(known.lostRanges())) {
        view = readView(response);
      } else {
        // Capacities change with the configuration, and at scheduled times.
        View current = view;
        view =
            new View(
                current.cluster(),
                current.origin(),
                current.router(),
                readAirspace(current.router(), "/v1/airspace"));
      }
    } catch (RequestException _) {
      // The caller's own requests report an unreachable cluster.
    }
  }

  private HttpResponse<byte[]> requestCluster() {
    return requestDocument(Destination.of(view.router().listAllEndpoints()), "/v1/cluster");
  }

  private View readView(HttpResponse<byte[]> response) {
    ClusterAnswer cluster = parseCluster(response);
    URI origin = RequestSender.getEndpoint(response);
    Router router = new Router(config, origin, cluster);
    return new View(cluster, origin, router, readAirspace(router, "/v1/airspace"));
  }

  private Airspace readAirspace(Router router, String target) {
    return RequestSender.parseResponse(
        requestDocument(router.findDefaultDestination(), target).body(), Airspace.class);
  }

  private HttpResponse<byte[]> requestDocument(Destination destination, String path) {
    return sender.sendRequest(destination, new ApiRequest(path, null));
  }

  private static ClusterAnswer parseCluster(HttpResponse<byte[]> response) {
    return RequestSender.parseResponse(response.body(), ClusterAnswer.class);
  }
}
