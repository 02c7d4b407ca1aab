package com.nightjar.skyway.bench.baseline;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Serves submissions, occupancy reads and health, for one request at a time on a connection. */
final class BaselineHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
  private final Airspace airspace;
  private final PlanReader planReader;
  private final BatchSender sender;
  private final EngineStateMachine stateMachine;

  BaselineHandler(Airspace airspace, BatchSender sender, EngineStateMachine stateMachine) {
    this.airspace = airspace;
    this.planReader = new PlanReader(airspace.getConfig());
    this.sender = sender;
    this.stateMachine = stateMachine;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    CompletableFuture<?> answer;
    try {
      answer = routeRequest(request);
    } catch (RequestException exception) {
      answer = CompletableFuture.failedFuture(exception);
    }
    var _ =
        answer.whenCompleteAsync(
            (value, failure) -> writeResponse(context, value, failure), context.executor());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private CompletableFuture<?> routeRequest(FullHttpRequest request) {
    byte[] body = ByteBufUtil.getBytes(request.content());
    String route = request.method() + " " + new QueryStringDecoder(request.uri()).path();
    return switch (route) {
      case "POST /v1/plans" -> submitPlan(planReader.parsePlan(body));
      case "POST /v1/occupancy" -> {
        AreaRequest area = AreaRequest.parseArea(body);
        PlanValidator.validateArea(area.cells(), area.window(), airspace);
        String session = request.headers().get("Skyway-Session");
        yield stateMachine.readOccupancy(
            area,
            session == null
                ? Positions.ORIGIN
                : Positions.parsePosition("Skyway-Session", session));
      }
      case "GET /v1/health" -> CompletableFuture.completedFuture(Map.of("serving", true));
      default ->
          throw new RequestException(ErrorCode.NOT_FOUND, "the baseline does not serve " + route);
    };
  }

  private CompletableFuture<SubmitAnswer> submitPlan(Plan plan) {
    PlanValidator.validatePlan(plan, airspace);
    long nowMicros = System.currentTimeMillis() * 1000;
    FilingDeadline deadline = FilingDeadline.of(plan);
    if (nowMicros > deadline.unixMicros()) {
      throw deadline.createError();
    }
    Window window = plan.findFlightWindow();
    if (window != null) {
      PlanValidator.validateWindowEnd(window, nowMicros);
    }
    EncodedPlan encoded = PlanCodec.encodePlan(plan, airspace);
    // One watermark closes all zones at once, so the zones of the targets are not needed.
    int[] zones = Zones.listPlanZones(encoded.id(), plan, List.of(), airspace);
    return sender
        .submitPlan(new Batch.Item(encoded, zones))
        .thenApply(decision -> {
          String position = Positions.formatPosition(decision.position());
          return new SubmitAnswer(
              encoded.id(),
              PlanStatus.of(decision.verdict().status()),
              position,
              position,
              ConflictAnswer.of(decision.verdict(), airspace));
        });
  }

  private static void writeResponse(
      ChannelHandlerContext context, @Nullable Object value, @Nullable Throwable failure) {
    int status = 200;
    Object answer = value;
    if (answer == null) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      RequestException exception =
          cause instanceof RequestException known
              ? known
              : new RequestException(ErrorCode.OUTCOME_UNKNOWN, String.valueOf(cause));
      status = exception.getCode().getHttpStatus();
      answer = ErrorAnswer.of(exception);
    }
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(ResponseJson.formatResponse(answer)));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/json");
    HttpUtil.setContentLength(response, response.content().readableBytes());
    var _ = context.writeAndFlush(response);
  }
}
