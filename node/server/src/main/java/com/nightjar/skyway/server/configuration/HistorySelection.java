package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RuleEdit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the configuration's history that a request asks for.
 *
 * @param afterVersion the version that one page follows, or null for the whole history
 * @param includesCells whether a change of capacities has its cells
 */
public record HistorySelection(@Nullable Long afterVersion, boolean includesCells) {
  /** A page ends with the change that reaches either count, at about 10 MB of JSON. */
  private static final int PAGE_CELL_COUNT = 500_000;

  private static final int PAGE_ENTRY_COUNT = 10_000;

  public HistorySelection {
    if (afterVersion != null) {
      PlanValidator.requireRange("after_version", afterVersion, 0, Integer.MAX_VALUE);
    }
  }

  List<ConfigurationAnswer.Entry> selectEntries(List<Configuration.Version> versions) {
    List<ConfigurationAnswer.Entry> entries = new ArrayList<>();
    long cellCount = 0;
    for (Configuration.Version version : versions) {
      if (afterVersion != null && version.number() <= afterVersion) {
        continue;
      }
      Configuration.Version selected = includesCells ? version : omitCells(version);
      entries.add(ConfigurationAnswer.Entry.of(selected));
      cellCount += selected.edit() instanceof RuleEdit edit ? ChangeBudget.countCells(edit) : 0;
      if (afterVersion != null
          && (cellCount >= PAGE_CELL_COUNT || entries.size() >= PAGE_ENTRY_COUNT)) {
        break;
      }
    }
    return entries;
  }

  private static Configuration.Version omitCells(Configuration.Version version) {
    if (!(version.edit() instanceof RuleEdit edit)) {
      return version;
    }
    return new Configuration.Version(
        version.number(),
        version.position(),
        version.filedAt(),
        version.id(),
        version.operator(),
        version.reference(),
        new RuleEdit(
            edit.defaultCapacity(),
            List.of(),
            CellSet.of(),
            edit.retiredCorridors(),
            edit.reinstatedCorridors(),
            edit.start()));
  }
}
