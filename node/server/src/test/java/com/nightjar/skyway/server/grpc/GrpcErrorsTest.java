package com.nightjar.skyway.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import org.junit.jupiter.api.Test;

class GrpcErrorsTest {
  @Test
  void descriptionIsValidHeaderValue() {
    RequestException failure = new RequestException(ErrorCode.NOT_FOUND, "no zone is named ");

    assertThat(GrpcErrors.createStatus(failure).getStatus().getDescription())
        .isEqualTo("no zone is named");
  }
}
