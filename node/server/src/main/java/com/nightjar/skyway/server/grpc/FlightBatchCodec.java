package com.nightjar.skyway.server.grpc;

import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.FlightBatchAnswer;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.flight.FlightRequest;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Converts the messages of SubmitFlights. */
final class FlightBatchCodec {
  private FlightBatchCodec() {}

  static List<Supplier<FlightRequest>> decodeRequests(
      SkywayProto.FlightBatchRequest batch, RequestDecoder decoder) {
    return batch.getFlightsList().stream()
        .<Supplier<FlightRequest>>map(flight -> () -> decodeRequest(flight, decoder))
        .toList();
  }

  private static FlightRequest decodeRequest(
      SkywayProto.FlightRequest flight, RequestDecoder decoder) {
    if (!flight.getSession().isEmpty() || flight.hasMaxDelaySeconds() || flight.getResent()) {
      throw RequestException.createInvalid(
          "the flight has session, max_delay_seconds or resent, expected them only in its batch");
    }
    return decoder.decodeFlight(flight);
  }

  static SkywayProto.FlightBatchResponse encodeResponse(FlightBatchAnswer answer) {
    SkywayProto.FlightBatchResponse.Builder response = SkywayProto.FlightBatchResponse.newBuilder();
    for (FlightBatchAnswer.Result result : answer.results()) {
      SkywayProto.FlightResult.Builder entry = response.addResultsBuilder();
      if (result.error() instanceof ErrorAnswer.Detail error) {
        entry.getErrorBuilder().setCode(error.code()).setMessage(error.message());
      } else {
        entry.setFlight(ResponseEncoder.encodeFlight(Objects.requireNonNull(result.flight())));
      }
    }
    return response.build();
  }
}
