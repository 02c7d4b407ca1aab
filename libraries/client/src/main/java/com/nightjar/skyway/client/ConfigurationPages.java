package com.nightjar.skyway.client;

import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads the configuration in pages, because its history can exceed the limit of one answer.
 *
 * @param target {@code /v1/configuration}, with or without a consistency
 * @param reader sends a GET of its argument
 */
public record ConfigurationPages(String target, Function<String, ConfigurationAnswer> reader) {
  /** Returns the configuration, in which no change of capacities has its cells. It is small. */
  public ConfigurationAnswer readWithoutCells() {
    return readPages(0, ApiRequest.createTarget(target, "cells", "false"));
  }

  /** Returns the configuration with the complete changes above {@code afterVersion}. */
  public ConfigurationAnswer readAfter(long afterVersion) {
    return readPages(afterVersion, target);
  }

  private ConfigurationAnswer readPages(long afterVersion, String pageTarget) {
    List<ConfigurationAnswer.Entry> history = new ArrayList<>();
    long lastVersion = afterVersion;
    while (true) {
      ConfigurationAnswer page = readPage(pageTarget, lastVersion);
      int earlierCount = history.size();
      for (ConfigurationAnswer.Entry entry : page.history()) {
        if (entry.version() > lastVersion) {
          history.add(entry);
          lastVersion = entry.version();
        }
      }
      if (lastVersion >= page.version() || history.size() == earlierCount) {
        // After a failover, the last page can have an earlier version than the others.
        history.removeIf(entry -> entry.version() > page.version());
        return new ConfigurationAnswer(
            page.version(), page.operators(), page.retiredCorridors(), history, page.appliedSet());
      }
    }
  }

  private ConfigurationAnswer readPage(String pageTarget, long afterVersion) {
    try {
      return reader.apply(ApiRequest.createTarget(pageTarget, "after_version", afterVersion));
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.INVALID_REQUEST) {
        throw error;
      }
      // A node of release 0.4.0 has no pages.
      return reader.apply(target);
    }
  }
}
