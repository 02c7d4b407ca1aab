package com.nightjar.skyway.server.admission;

/** A request in the area with index {@code area}. */
record TestContent(int byteCount, boolean isSubmission, boolean isUrgent, int area, int fingerprint)
    implements RequestContent {
  static TestContent createFlight(int byteCount, int fingerprint) {
    return new TestContent(
        byteCount, /* isSubmission= */ true, /* isUrgent= */ false, 0, fingerprint);
  }

  @Override
  public int getByteCount() {
    return byteCount;
  }

  @Override
  public long findFirstCell() {
    return 0x8926cb91287ffffL + ((long) area << 45);
  }

  @Override
  public int computeFingerprint() {
    return fingerprint;
  }
}
