package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The metros of the rush, laid out from a seed, and the regions that send their plans. */
final class Country {
  /** The flights of a full day, and the hours of that day in which they depart. */
  private static final long DAILY_OPERATION_COUNT = 2_400_000;

  private static final long DAILY_FLIGHT_COUNT = 2_000_000;
  private static final long DAILY_SECONDS = 15 * 3600;
  static final double FLIGHTS_PER_SLOT =
      (double) DAILY_FLIGHT_COUNT * Plans.SLOT_SECONDS / DAILY_SECONDS;
  private static final long DAY_SECONDS = 86_400;
  private static final long MIN_HORIZON_SECONDS = 600;
  private static final long MAX_HORIZON_SECONDS = 14 * DAY_SECONDS;

  /** In the rush, this share of the origins lies in one of several ranges of hubs, in turn. */
  private static final double PEAK_SHARE = 0.25;

  private static final int PEAK_RANGE_COUNT = 12;
  private static final int MAX_PEAK_CYCLE_SECONDS = 60;

  private final WorkloadConfig config;
  private final List<MetroLayout> layouts;
  private final List<MetroLayout.Hub> hubs;
  private final WeightedChoice hubChoice;

  Country(WorkloadConfig config) {
    this.config = config;
    SplittableRandom random = new SplittableRandom(config.seed());
    layouts = Metro.ALL.stream().map(metro -> new MetroLayout(metro, config, random)).toList();
    Comparator<MetroLayout.Hub> byCell =
        Comparator.comparingLong(hub -> hub.layout().getGrid().getCell(hub.point()));
    hubs = layouts.stream().flatMap(layout -> layout.getHubs().stream().sorted(byCell)).toList();
    hubChoice = new WeightedChoice(hubs.stream().mapToDouble(MetroLayout.Hub::share).toArray());
  }

  AirspaceConfig createAirspace() {

    Map<Long, Long> capacityByCell = new HashMap<>();
    layouts.forEach(layout -> layout.addCapacities(FLIGHTS_PER_SLOT, capacityByCell));
    return Plans.createAirspace(
        capacityByCell, layouts.stream().map(MetroLayout::getNetwork).toList());
  }

  /**
   * Returns the length of the period in which flights depart. It grows with the workload, so that
   * the density of flights, and thus the share of exclusions, is the same at every size.
   */
  long getHorizonSeconds() {
    if (config.dayCount() > 0) {
      return (config.dayCount() - 1) * DAY_SECONDS + DAILY_SECONDS;
    }
    return Math.clamp(
        config.getOperationCount() * DAILY_SECONDS / DAILY_OPERATION_COUNT,
        MIN_HORIZON_SECONDS,
        MAX_HORIZON_SECONDS);
  }

  long drawDepartureSeconds(SplittableRandom random) {
    if (config.dayCount() > 0) {
      return Plans.LEAD_SECONDS
          + random.nextInt(config.dayCount()) * DAY_SECONDS
          + random.nextLong(DAILY_SECONDS);
    }
    return Plans.LEAD_SECONDS + random.nextLong(getHorizonSeconds());
  }

  MetroLayout getLayout(String metroName) {
    return layouts.get(Metro.ALL.indexOf(Metro.findMetro(metroName)));
  }

  MetroLayout.Hub drawHub(SplittableRandom random) {
    return hubs.get(hubChoice.drawIndex(random));
  }

  /**
   * Draws from this part's hubs, which are neighbours, so that a part sends to few nodes as a real
   * operator does. All parts together have the distribution of {@link #drawHub}.
   */
  MetroLayout.Hub drawOriginHub(SplittableRandom random) {
    return hubs.get(hubChoice.drawIndex(random, config.part()));
  }

  /**
   * Like {@link #drawOriginHub(SplittableRandom)}, with the rush's moving peak of demand. Over one
   * cycle each hub keeps its share.
   */
  MetroLayout.Hub drawOriginHub(SplittableRandom random, long atMicros) {
    if (config.profile() != Profile.RUSH || random.nextDouble() >= PEAK_SHARE) {
      return drawOriginHub(random);
    }
    long cycleMicros = 1_000_000L * Math.min(config.durationSeconds(), MAX_PEAK_CYCLE_SECONDS);
    int range = (int) (atMicros * PEAK_RANGE_COUNT / cycleMicros % PEAK_RANGE_COUNT);
    Part peak =
        new Part(
            config.part().index() * PEAK_RANGE_COUNT + range,
            config.part().count() * PEAK_RANGE_COUNT);
    return hubs.get(hubChoice.drawIndex(random, peak));
  }

  /** Draws the sender of a plan. Remote senders follow the regions' shares of traffic. */
  String drawRegion(MetroLayout layout, SplittableRandom random) {
    String nearestRegion = layout.getNearestRegion();
    if (random.nextDouble() < config.remoteShare()) {
      // The bound ends the search in a topology with one region near every metro.
      for (int attempt = 0; attempt < 32; attempt++) {
        String region = drawHub(random).layout().getNearestRegion();
        if (!region.equals(nearestRegion)) {
          return region;
        }
      }
    }
    return nearestRegion;
  }
}
