package com.nightjar.skyway.server.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import org.junit.jupiter.api.Test;

final class SharedQuotaTest {
  private final SharedQuota quota = new SharedQuota("bytes", 100);

  @Test
  void refusesOnlyAccountThatHoldsHalf() {
    quota.reserveAmount("acme", 50);
    assertRefusal("acme", 1);
    quota.reserveAmount("rival", 1);
  }

  @Test
  void limitsSumOfAllAccountsUntilRelease() {
    Runnable release = quota.reserveAmount("acme", 40);
    quota.reserveAmount("rival", 40);
    assertRefusal("third", 21);
    release.run();
    quota.reserveAmount("third", 60);
  }

  private void assertRefusal(String account, long amount) {
    assertThatThrownBy(() -> quota.reserveAmount(account, amount))
        .isInstanceOfSatisfying(
            RequestException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED));
  }

  @Test
  void admitsSmallAccountBeyondLimitWithExtraReserve() {
    SharedQuota feeds = SharedQuota.createWithExtraReserve("feeds", 2000);
    var _ = feeds.reserveAmount("first", 1000);
    var _ = feeds.reserveAmount("second", 990);
    var _ = feeds.reserveAmount("second", 10);

    assertThat(feeds.tryReserveAmount("small", 15, 0)).isNotNull();
    assertThat(feeds.tryReserveAmount("small", 1, 0)).isNull();
  }
}
