package com.nightjar.skyway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseJsonTest {
  private static final Airspace AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);
  private static final PlanId ID = new PlanId(1, 2, 3);

  @Test
  void keepsApiNameOfInadmissiblePath() throws IOException {
    byte[] json = ResponseJson.formatResponse(Evidence.Path.INADMISSIBLE);
    assertThat(json).asString().isEqualTo("\"doomed\"");
    assertThat(ResponseJson.parseResponse(json, Evidence.Path.class))
        .isEqualTo(Evidence.Path.INADMISSIBLE);
  }

  @Test
  void writesZeroLayerAndEmptyCoreButNoAbsentField() {
    Verdict verdict =
        Verdict.createExcluded(
            Conflict.createCapacity(30_000_000, 0x8926cb91287ffffL, 0, List.of()));
    SubmitAnswer answer =
        new SubmitAnswer(ID, PlanStatus.EXCLUDED, "01", "02", ConflictAnswer.of(verdict, AIRSPACE));

    assertThat(new String(ResponseJson.formatResponse(answer), StandardCharsets.UTF_8))
        .isEqualTo(
            """
            {"id":"%1$s","status":"excluded","position":"01","session":"02","conflict":\
            {"rule":"capacity","cell":"8926cb91287ffff","layer":0,\
            "slot_start":"2027-01-15T08:00:00Z","core":[]},"original_id":"%1$s"}\
            """
                .formatted(ID));
  }

  @Test
  void restoresDecidedPlanFromListing() throws IOException {
    Reservation reservation =
        new Reservation(
            CellSet.of(0x8926cb91287ffffL), 5, Window.ofSeconds(1_800_000_000, 1_800_000_090));
    Plan plan = new Plan("acme", "a", 2, 60, true, List.of(reservation), List.of(), List.of(ID));
    EncodedPlan encoded = PlanCodec.encodePlan(plan, AIRSPACE);
    DecidedPlan decided =
        new DecidedPlan(
            new EncodedPlan(encoded.id(), encoded.content(), 3_600_000_123L),
            77,
            Verdict.createExcluded(Conflict.createTargetInactive(ID)),
            new Evidence(Evidence.Path.RESIDUE, 70, 0, 81));
    ListingAnswer listing =
        new ListingAnswer(
            List.of(ListedPlan.of(new PlanRecord(decided, null), AIRSPACE, true)),
            null,
            AppliedSet.of(80));

    ListingAnswer parsed =
        ResponseJson.parseResponse(ResponseJson.formatResponse(listing), ListingAnswer.class);

    assertThat(parsed).isEqualTo(listing);
    assertThat(parsed.plans().getFirst().toDecidedPlan(AIRSPACE)).isEqualTo(decided);
    assertThat(parsed.plans().getFirst().toDecidedPlan(AIRSPACE).getFiledMicros())
        .isEqualTo(3_600_000_123L);
    assertThat(parsed.plans().getFirst().decidedAt()).isEqualTo("1970-01-01T01:00:00.081123Z");
  }

  @Test
  void skipsUnknownFieldsInsidePlans() throws IOException {
    String template =
        """
        {%1$s"operator": "acme", "reference": "a",
         "exit": {%1$s"cell": "8926cb91287ffff", "layer": 1, "time": "2027-01-15T08:00:00Z"},
         "reservations": [{"cells": ["8926cb91287ffff"], %1$s"layers": [1],
           "start": "2027-01-15T08:00:00Z", "end": "2027-01-15T08:01:00Z"}],
         "constraints": [{"type": "freeze", %1$s"cells": ["8926cb91287ffff"], "start": "2027-01-15T08:00:00Z"}]}
        """;
    byte[] known = template.formatted("").getBytes(StandardCharsets.UTF_8);
    byte[] extended =
        template
            .formatted("\"future\": {\"cells\": [1]}, \"other\": 2, ")
            .getBytes(StandardCharsets.UTF_8);

    assertThat(ResponseJson.parseResponse(extended, Plan.class))
        .isEqualTo(ResponseJson.parseResponse(known, Plan.class));
    assertThatThrownBy(() -> new PlanReader(AirspaceConfig.DEFAULT).parsePlan(extended))
        .hasMessageContaining("future is an unknown field");
  }
}
