package com.nightjar.skyway.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.server.http.TestServer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The review that counts, before and after an archive that left no stubs. */
class ReviewsTest {
  private static final long READ_POSITION = createPosition(100);
  private static final long ARCHIVED = createPosition(90);

  private final PlanId entryId = admitPlan(TestServer.createFlight("city", "entry", 1), 1).getId();
  private final DecidedPlan revision = admitPlan(TestServer.createFlight("city", "revision", 1), 3);
  private final DecidedPlan firstRecord =
      admitPlan(
          Reviews.createRecord("authority", entryId, revision.getId(), Reviews.State.UNREVIEWED),
          2);

  @Test
  void archivedRevisionDoesNotYieldToLaterCancellation() {
    Plan cancellation = TestServer.createCancellation("city", entryId);

    assertThat(findReviewer(cancellation, Map.of(revision.getId(), revision), Positions.ORIGIN))
        .isEqualTo("authority");
    assertThat(findReviewer(cancellation, Map.of(), ARCHIVED)).isEqualTo("authority");
  }

  @Test
  void reviewAfterVoidRecordStillCountsAfterArchive() {
    Plan dismissal =
        Reviews.createRecord(
            "city", entryId, null, new Reviews.State(null, null, firstRecord.position()));

    assertThat(findReviewer(dismissal, Map.of(), Positions.ORIGIN)).isEqualTo("city");
    assertThat(findReviewer(dismissal, Map.of(), ARCHIVED)).isEqualTo("city");
  }

  private String findReviewer(
      Plan secondRecord, Map<PlanId, DecidedPlan> revisions, long stubsAfter) {
    List<Reviews.SavedRecord> records =
        Stream.of(firstRecord, admitPlan(secondRecord, 60))
            .map(record ->
                Reviews.parseRecord(record, PlanCodec.decodeHeader(record.plan().content())))
            .toList();
    return Reviews.judgeRecords(records, revisions, READ_POSITION, stubsAfter).review().reviewer();
  }

  /** Only a revision's verdict is read. */
  private static DecidedPlan admitPlan(Plan plan, long seconds) {
    return new DecidedPlan(
        PlanCodec.encodePlan(plan, TestServer.AIRSPACE),
        createPosition(seconds),
        Verdict.ADMITTED,
        new Evidence(Evidence.Path.RESIDUE, Positions.ORIGIN, 0));
  }

  private static long createPosition(long seconds) {
    return Positions.createPosition(TimeUnit.SECONDS.toMicros(seconds), 0);
  }
}
