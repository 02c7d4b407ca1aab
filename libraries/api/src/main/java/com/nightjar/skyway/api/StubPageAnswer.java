package com.nightjar.skyway.api;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Positions;
import java.util.Base64;
import java.util.List;

/**
 * A page of {@link #PATH}, for backups.
 *
 * @param stubs a list of {@link PlanStubs stubs} in the encoding of a backup file, as Base64
 * @param nextAfter the position through which no stub is missing
 */
public record StubPageAnswer(String stubs, String nextAfter) {
  public static final String PATH = "/v1/archive/stubs";

  public static StubPageAnswer of(List<PlanRecord> stubs, long completeThrough) {
    return new StubPageAnswer(
        Base64.getEncoder()
            .encodeToString(
                new BinaryWriter(1024).writeList(stubs, PlanRecord::writeTo).toByteArray()),
        Positions.formatPosition(completeThrough));
  }

  public List<PlanRecord> decodeStubs() {
    return new BinaryReader(Base64.getDecoder().decode(stubs)).readList(PlanRecord::readFrom);
  }
}
