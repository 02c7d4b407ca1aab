openapi: 3.1.0
info:
  title: Skyway
  version: "1"
  description: >-
    The HTTP API of a Skyway node. Any node takes any request. See docs/api.md. An unknown or repeated field or
    parameter is refused, and null counts as absent. Without TLS, HTTP/2 needs prior knowledge. A response and the log
    repeat the request's X-Request-Id.

    A node closes a connection beyond 128 pipelined HTTP/1.1 requests, 16,384 HTTP/2 resets in 30 s, or 32 MiB of open
    requests without a valid token. HTTP connections may take half of its file descriptors and gRPC connections an
    eighth, each at most 50,000. An operator may have 4,096 waiting heavy reads. The answer to a write, a feed's events
    and a small answer never become 429: if the client does not read them, the node closes the stream.
security:
  - bearerToken: []

paths:
  /v1/plans:
    post:
      operationId: submitPlan
      summary: Files a plan. The same plan sent again gets the same verdict.
      description: >-
        After 504 or no answer the outcome is unknown. After any other error this attempt is never saved. A new plan
        gets a position above the session, unless a copy with a lower session is sent before it is acknowledged. Coarser
        cells in its reservations may stand for up to 100,000 cells.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/Resent"
        - name: wait_ms
          in: query
          description: >-
            How long to wait for the verdict. With 0 the answer follows the acknowledgement. The wait ends after at most
            600,000.
          schema: {type: integer, minimum: 0, default: 10000}
      requestBody: {$ref: "#/components/requestBodies/Plan"}
      responses:
        "200":
          description: Acknowledged and decided.
          content: {application/json: {schema: {$ref: "#/components/schemas/SubmitAnswer"}}}
        "202":
          description: Acknowledged; the verdict follows.
          content: {application/json: {schema: {$ref: "#/components/schemas/SubmitAnswer"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listPlans
      summary: Lists the decided plans that the caller may read, in position order.
      description: >-
        A page ends at about 32 MiB of stored plans, or 2 MiB with include=plan. A page without next_after has every
        plan up to its through. A listing by reference omits archived plans, and has archived_through.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
        - name: status
          in: query
          schema: {type: string, enum: [admitted, excluded, quarantined]}
        - name: include
          in: query
          description: Adds plan and evidence to each entry.
          schema: {type: string, enum: [plan]}
        - name: operator
          in: query
          description: Only this operator's plans. The default is the caller's, or all with scope authority or read.
          schema: {$ref: "#/components/schemas/Label"}
        - name: near
          in: query
          deprecated: true
          description: Ignored. A lookup by reference asks every partition.
          schema: {type: string}
        - {name: active, in: query, schema: {type: boolean, description: Only true is valid.}}
        - {name: start, in: query, description: With end; only the admitted flights in that window., schema: {$ref: "#/components/schemas/Time"}}
        - {name: end, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: retained, in: query, description: "Leaves out archived plans, instead of failing with 410.", schema: {type: boolean, description: Only true is valid.}}
        - {name: filed_from, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: filed_to, in: query, description: Exclusive., schema: {$ref: "#/components/schemas/Time"}}
        - {name: changes, in: query, description: Also lists the changes of the configuration., schema: {type: string, enum: ["true"]}}
        - {name: reference_prefix, in: query, description: Only the plans whose reference starts with this., schema: {type: string}}
        - name: reference
          in: query
          description: Needs operator, and excludes the other filters.
          schema: {$ref: "#/components/schemas/Label"}
      responses:
        "200": {$ref: "#/components/responses/Listing"}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/check:
    post:
      operationId: checkPlan
      summary: Returns the verdict that a plan would get now. Nothing is saved.
      description: >-
        It needs the scopes of filing the plan. Scope authority suffices for reservations and constraints. It gets 503
        if it takes about 2 s of work, as under very many constraints.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
      requestBody: {$ref: "#/components/requestBodies/Plan"}
      responses:
        "200":
          description: The result of the dry run.
          content: {application/json: {schema: {$ref: "#/components/schemas/CheckAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/{id}:
    get:
      operationId: getPlan
      summary: Reads one plan.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: The plan and its verdict.
          content: {application/json: {schema: {$ref: "#/components/schemas/PlanAnswer"}}}
        "202":
          description: The plan is pending.
          content: {application/json: {schema: {$ref: "#/components/schemas/PlanAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/{id}/explanation:
    get:
      operationId: explainPlan
      summary: Explains a decided plan's verdict. Other operators' flights are redacted.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: The explanation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/{id}/certificate:
    get:
      operationId: getCertificate
      summary: Returns the certificate of a plan that passed the guard on this replica.
      description: >-
        Its figures are the resources with the least room. They derive from the related plans: the lower admitted ones
        on the plan's cells and corridor components, its targets, and their replacements. More than 10,000 of those, or
        4 MiB, get 413. A node runs one explanation, certificate or order of each operator at a time.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: The certificate, as of the plan's position.
          content: {application/json: {schema: {$ref: "#/components/schemas/CertificateAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/{id}/order:
    get:
      operationId: getPlanOrder
      summary: Returns a plan's part of the partial order, which is the same on every replica.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: The order, as of the plan's position.
          content: {application/json: {schema: {$ref: "#/components/schemas/PlanOrderAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/occupancy:
    post:
      operationId: getOccupancy
      summary: Reads the load of each (cell, layer, slot) of an area that has any.
      description: >-
        It lists a weekly closure for 30 days.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
      requestBody: {$ref: "#/components/requestBodies/Area"}
      responses:
        "200":
          description: At most 1,000,000 entries.
          content: {application/json: {schema: {$ref: "#/components/schemas/OccupancyAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/active-plans:
    post:
      operationId: listActivePlans
      summary: Lists the active plans that reserve or constrain an area, or constrain a corridor through it.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
        - name: kind
          in: query
          description: "`cells` ignores corridor constraints, and `constraints` ignores reservations."
          schema: {type: string, enum: [cells, constraints]}
      requestBody: {$ref: "#/components/requestBodies/Area"}
      responses:
        "200": {$ref: "#/components/responses/Listing"}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/alternatives:
    post:
      operationId: findAlternatives
      summary: Returns the shortest delay and the nearest layers with which a flight would be admitted now.
      description: >-
        A change of layer takes a reservation with layers 0 and 1, or a first or last one with layer 0, for a climb. The
        amendment of a started flight keeps its present cells until the moved route begins.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
        - {name: max_delay_seconds, in: query, schema: {type: integer, minimum: 0, default: 1800}}
      requestBody: {$ref: "#/components/requestBodies/Plan"}
      responses:
        "200":
          description: Each alternative is absent if nothing fits.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlternativesAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/{id}/clearance:
    get:
      operationId: getClearance
      summary: Confirms with a majority that a flight may take off now.
      description: >-
        It reflects every plan acknowledged before the request. An emergency is cleared despite the entries of closed
        without binds_emergencies. The answer is 503 while a withdrawal is undecided, while the nodes' clocks dispute
        the time, and for 10 s after a leg's valid_from while positions lag after a downtime.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Session"
      responses:
        "200":
          description: Take off only if cleared is true.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClearanceAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/{id}/amend:
    post:
      operationId: amendPlan
      summary: Shifts, releases or diverts exactly this version of a flight. The same request gives the same plan.
      description: >-
        The new version keeps the flight's units, noise, aircraft, contact and constraints, and its reference and exit
        unless the request has them. A shift also moves the constraints. A release that leaves nothing is a
        cancellation. After an exclusion, a later as_of tries again. With starts_in_air, coordinates take a time margin
        of at most 30 s.

        These changes get 400 unless they are saved: an as_of in the future; a shift or diversion whose as_of precedes any
        leg's valid_from that has passed; a new take-off whose first cell or layer has passed; an advance above the time flown
        since the take-off or the last amendment; a delay above the time flown since a diversion in the air; a
        diversion whose first slot of new airspace ended over a minute ago; and a diversion whose as_of precedes a
        take-off that has passed, once its own first slot has begun.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/Resent"
        - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, default: 10000}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AmendRequest"}}}
      responses:
        "200":
          description: Acknowledged and decided.
          content: {application/json: {schema: {$ref: "#/components/schemas/SubmitAnswer"}}}
        "202":
          description: Acknowledged; the verdict follows.
          content: {application/json: {schema: {$ref: "#/components/schemas/SubmitAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/{id}/review:
    post:
      operationId: reviewPlan
      summary: Dismisses or revises a quarantined plan, once.
      description: >-
        A revision counts once it is admitted. After a failure, another review waits up to 5 s for the earlier one. A
        plain cancellation of the plan alone also dismisses it, but an amendment does not.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/Resent"
      requestBody: {$ref: "#/components/requestBodies/Review"}
      responses:
        "200":
          description: The review is recorded.
          content: {application/json: {schema: {$ref: "#/components/schemas/ReviewAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans/{id}/review/check:
    post:
      operationId: checkRevision
      summary: Returns the verdict that a revision would get in its operator's name. Nothing is saved.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Session"
      requestBody: {$ref: "#/components/requestBodies/Plan"}
      responses:
        "200":
          description: The result of the dry run.
          content: {application/json: {schema: {$ref: "#/components/schemas/CheckAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/closures:
    post:
      operationId: closeArea
      summary: Files a plan with one freeze, or extends the equal one of an earlier request.
      description: >-
        A request extends an active freeze with the same operator, reference, cells, layers and reason, if its window
        overlaps that one, and its permits are those of any version of the freeze. The current permits and a later end
        stay. A freeze that starts a minute or more after both the request and the present is another closure. After a
        reopening that is later than as_of, the request saves nothing. If its session covers that reopening, the
        reopening must be 2 s later. A change of permits is no reopening.
      parameters:
        - $ref: "#/components/parameters/Resent"
        - {name: as_of, in: query, description: "The cluster's time when the request was first sent. Default: now.", schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Deadline"
      requestBody: {$ref: "#/components/requestBodies/Plan"}
      responses:
        "200":
          description: The closure's plan. It is inactive if it was cancelled after as_of.
          content: {application/json: {schema: {$ref: "#/components/schemas/PlanAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/closures/{id}:
    get:
      operationId: getClosure
      summary: Returns the plans whose cancellation reopens a closure.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Session"
      responses:
        "200":
          description: Its active plans, or else its last one.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClosureAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/zones/sync:
    post:
      operationId: syncZones
      summary: Makes the closures of one source equal to the zones of a file. After 504, send it again.
      description: >-
        A source may close 2,000,000 cells. A node runs one sync at a time, and answers others with 429.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ZoneSyncRequest"}}}
      responses:
        "200":
          description: The saved plans, or those that a dry run would save.
          content: {application/json: {schema: {$ref: "#/components/schemas/ZoneSyncAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/flights:
    post:
      operationId: submitFlight
      summary: Files a flight that is given by coordinates or by reservations.
      description: >-
        The features of coordinates are the legs of one plan: give each its own start_time, or reserve all from start to
        end. If no delay fits, the verdict is that of the longest one that ends within 30 days. A resend with a lower
        max_delay_seconds gets the delay that the first request chose.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/Resent"
        - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, default: 10000}}
        - name: max_delay_seconds
          in: query
          description: Files the flight at the shortest delay that fits. Excludes wait_ms.
          schema: {type: integer, minimum: 0}
      requestBody: {$ref: "#/components/requestBodies/Flight"}
      responses:
        "200":
          description: Acknowledged and decided.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlightAnswer"}}}
        "202":
          description: Acknowledged; the verdict follows.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlightAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/flights/batch:
    post:
      operationId: submitFlights
      summary: Files up to 256 flights, each as its own request would be.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/Resent"
        - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, default: 10000}}
        - {name: max_delay_seconds, in: query, description: Excludes wait_ms., schema: {type: integer, minimum: 0}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FlightBatchRequest"}}}
      responses:
        "200":
          description: A result for each flight, in their order.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlightBatchAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/flights/convert:
    post:
      operationId: convertFlight
      summary: Converts coordinates to a plan. Nothing is saved.
      requestBody: {$ref: "#/components/requestBodies/Flight"}
      responses:
        "200":
          description: The plan.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlightAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/inquiry:
    post:
      operationId: listAreaHistory
      summary: Lists the admitted plans that reserved or constrained an area, at any date.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
        - {name: retained, in: query, description: "Leaves out archived plans, instead of failing with 410.", schema: {type: boolean, description: Only true is valid.}}
        - {name: held, in: query, description: Omits the plans that were replaced before their time there., schema: {type: boolean, description: Only true is valid.}}
      requestBody: {$ref: "#/components/requestBodies/Area"}
      responses:
        "200": {$ref: "#/components/responses/Listing"}
        default: {$ref: "#/components/responses/Error"}

  /v1/quarantine:
    get:
      operationId: listQuarantine
      summary: Lists the quarantined plans that have no review.
      description: >-
        A page ends at 2 MiB of stored plans.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200": {$ref: "#/components/responses/Listing"}
        default: {$ref: "#/components/responses/Error"}

  /v1/archive/stubs:
    get:
      operationId: listStubs
      summary: Lists the verdicts of the next plans, archived ones too, for `skyway backup`. Needs scope read or authority.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/After"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StubPage"}
        default: {$ref: "#/components/responses/Error"}

  /v1/feed:
    get:
      operationId: watchFeed
      summary: Streams verdicts and replacements in position order.
      description: >-
        A progress event comes first, and after each second without another event. An early event has the feed's
        position, and is repeated in order if it preceded its flight's verdict. While no node of a shard answers, a feed
        without after is 503.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
        - name: after
          in: query
          description: The id of the last event that the client handled. Without it the feed starts now.
          schema: {type: string}
        - name: Last-Event-ID
          in: header
          description: Overrides after.
          schema: {type: string}
      responses:
        "200":
          description: Server-sent events whose data is a FeedEvent, or an ErrorAnswer in a final error event.
          content: {text/event-stream: {schema: {$ref: "#/components/schemas/FeedEvent"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/state:
    get:
      operationId: getState
      summary: Reads the counts and the digest of the regional replica.
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: The summary.
          content: {application/json: {schema: {$ref: "#/components/schemas/StateAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/airspace:
    get:
      operationId: getAirspace
      summary: Returns the airspace file with the present capacities, and every default stated.
      parameters:
        - {name: version, in: query, description: The capacities once all changes through this version have started., schema: {type: integer, minimum: 0}}
        - {name: time, in: query, description: The capacities at this RFC 3339 time. It excludes version., schema: {type: string}}
        - {$ref: "#/components/parameters/Consistency"}
      responses:
        "200":
          description: The airspace.
          content: {application/json: {schema: {$ref: "#/components/schemas/Airspace"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/configuration:
    get:
      operationId: getConfiguration
      summary: Returns the replicated configuration and its history. A plan with the field change changes it.
      parameters:
        - {$ref: "#/components/parameters/Consistency"}
        - {name: after_version, in: query, description: "Limits the history to one page above this version. Continue after its last entry until a page is empty.", schema: {type: integer, minimum: 0}}
        - {name: cells, in: query, description: Omits capacities and default_cells from the history., schema: {type: string, enum: ["false"]}}
      responses:
        "200":
          description: Without scope configuration, authority or read, only the rule changes and one's own settings.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConfigurationAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/configuration/violations:
    post:
      operationId: listViolations
      summary: Lists the active plans that a change of the airspace conflicts with. Nothing is saved.
      parameters:
        - {$ref: "#/components/parameters/Consistency"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Plan"}}}
      responses:
        "200":
          description: Up to 10,000 ids, and the start with which the change would pass all of those plans.
          content: {application/json: {schema: {$ref: "#/components/schemas/Violations"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/routing:
    post:
      operationId: getRouting
      summary: Returns the shard of each cell. A request is fastest at the node of its first cell's shard.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [cells], properties: {cells: {$ref: "#/components/schemas/Cells"}}}
      responses:
        "200":
          description: One shard for each cell, in the request's order.
          content: {application/json: {schema: {$ref: "#/components/schemas/RoutingAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/identity:
    get:
      operationId: getIdentity
      summary: Returns the operator and the scopes that the token grants.
      responses:
        "200":
          description: A cluster without tokens names no operator, and grants every scope.
          content:
            application/json:
              schema:
                type: object
                required: [scopes]
                properties:
                  operator: {type: string}
                  scopes: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster:
    get:
      operationId: getCluster
      summary: Returns the topology and the shard map, for routing.
      responses:
        "200":
          description: The cluster.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/status:
    get:
      operationId: getClusterStatus
      summary: Collects every node's status report. Callers within one second share the answer.
      responses:
        "200":
          description: The reports, in the order of the topology.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatusAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/layout:
    get:
      operationId: getLayouts
      summary: Returns the current layout and its successor. It serves `skyway layout`, and needs scope configuration.
      responses:
        "200":
          description: The layouts, in a form that may change between releases.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: runLayoutStep
      summary: Runs one step of `skyway layout change` on this node. It needs scope configuration.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200":
          description: The step is done.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/layout/progress:
    get:
      operationId: getLayoutProgress
      summary: Reports this node's part in a layout change to `skyway layout`. It needs scope configuration.
      responses:
        "200":
          description: The report, in a form that may change between releases.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/usage:
    get:
      operationId: getUsage
      summary: Reports this node's utilization and a sample of its traffic, for rebalancing. It needs scope authority, read or configuration.
      parameters:
        - {name: seconds, in: query, description: The age of the oldest plans., schema: {type: integer, minimum: 1, maximum: 604800, default: 60}}
        - {name: limit, in: query, description: The most plans., schema: {type: integer, minimum: 1, maximum: 200000, default: 1000}}
      responses:
        "200":
          description: The report, in a form that may change between releases.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/grid:
    get:
      operationId: getGrid
      summary: Returns the boundaries of a cell and of the cells around it.
      parameters:
        - name: center
          in: query
          required: true
          description: A cell, or LATITUDE,LONGITUDE in degrees.
          schema: {type: string}
        - name: rings
          in: query
          description: The greatest distance from the center, in cells.
          schema: {type: integer, minimum: 0, maximum: 57, default: 0}
      responses:
        "200":
          description: The cells.
          content: {application/json: {schema: {$ref: "#/components/schemas/GridAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Reports on this node, also while it recovers.
      responses:
        "200":
          description: The report.
          content: {application/json: {schema: {$ref: "#/components/schemas/StatusAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/suspensions:
    get:
      operationId: getSuspensions
      summary: Lists this node's provisional suspensions. It needs scope configuration.
      responses:
        "200":
          description: The latest entry of each operator.
          content: {application/json: {schema: {$ref: "#/components/schemas/ProvisionalSuspensions"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addSuspension
      summary: Starts or ends a provisional suspension, which needs no shard. The node passes it on. It needs scope configuration.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProvisionalSuspension"}}}
      responses:
        "200":
          description: The entries, which are on this node's disk.
          content: {application/json: {schema: {$ref: "#/components/schemas/ProvisionalSuspensions"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/recovery:
    get:
      operationId: getRecovery
      summary: Reports on this node's recovery and clocks.
      responses:
        "200":
          description: The report.
          content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryAnswer"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: submitStatement
      summary: Makes an operator's statement to this node. It needs scope recovery, and a false statement can lose plans.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              maxProperties: 1
              properties:
                current_disk: {type: string, description: "The node's incarnation. Its disk is not an old copy, and the missing nodes are stopped."}
                only_process: {type: string, description: "The node's incarnation. No earlier process of the node runs, on any machine."}
                new_cluster: {type: string, description: The node's incarnation. Its shard group has never run.}
                current_time: {type: string, format: date-time, description: Positions may catch up with clocks within 5 minutes of this time.}
      responses:
        "202":
          description: The node's state before the statement takes effect.
          content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/health:
    get:
      operationId: getHealth
      summary: Answers 200 only while the node can get a plan decided, else 503 with the reason.
      security: []
      responses:
        "200":
          description: The node serves.
          content: {application/json: {schema: {$ref: "#/components/schemas/HealthAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/live:
    get:
      operationId: getLiveness
      summary: Answers 200 while the process runs, whether or not it serves.
      security: []
      responses:
        "200":
          description: The process runs.
          content: {application/json: {schema: {$ref: "#/components/schemas/LivenessAnswer"}}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Returns the node's metrics.
      responses:
        "200":
          description: Prometheus text.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer, bearerFormat: JWT}

  parameters:
    Resent:
      name: resent
      in: query
      description: The flight was filed before a salvage, and may enter damaged zones.
      schema: {type: string, enum: ["true"]}
    Session:
      name: Skyway-Session
      in: header
      description: The bytewise greatest session token that the client has received.
      schema: {type: string}
    Deadline:
      name: Skyway-Deadline
      in: header
      description: >-
        The service time, in Unix milliseconds, after which this attempt saves nothing. The default and maximum is 45 s
        after its arrival. A node that votes states the service time in the header Skyway-Time of the answer, and of
        GET /v1/cluster and /v1/recovery.
      schema: {type: integer, format: int64}
    Consistency:
      name: consistency
      in: query
      description: >-
        latest reflects every plan acknowledged to anyone before the request. local accepts local state of any age.
        Without either, a node that has lacked a majority for 10 s reports no plan as active or absent.
      schema: {type: string, enum: [local, latest]}
    Id: {name: id, in: path, required: true, schema: {type: string}}
    After:
      name: after
      in: query
      description: A position, or the next_after of the previous page. Without it the listing starts at the beginning.
      schema: {type: string}
    Limit: {name: limit, in: query, description: The default with reference is 10000., schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}

  requestBodies:
    Flight:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/FlightRequest"}}}
    Review:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/ReviewRequest"}}}
    Plan:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/Plan"}}}
    Area:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/Area"}}}

  responses:
    Error:
      description: A failure. 429 and 503 carry Retry-After.
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorAnswer"}}}
    Listing:
      description: One page.
      content: {application/json: {schema: {$ref: "#/components/schemas/ListingAnswer"}}}

  schemas:
    StubPage:
      type: object
      required: [stubs, next_after]
      properties:
        stubs: {type: string, contentEncoding: base64, description: In the encoding of a backup file.}
        next_after: {type: string, description: The position through which no stub is missing.}

    Label: {type: string, minLength: 1, maxLength: 128}
    Time: {type: string, format: date-time}
    Ids: {type: array, items: {type: string}}
    Cells:
      description: H3 cells of the airspace's resolution, in hexadecimal. In plans and areas, a coarser cell stands for all its children; answers use that above 10,000 cells, and in the constraints of a plan that would list over 50,000.
      type: array
      items: {type: string, pattern: "^[0-9a-fA-F]{15,16}$"}
    Layers: {type: array, minItems: 1, items: {type: integer, minimum: 0}}
    Status: {type: string, enum: [pending, admitted, excluded, quarantined]}
    Active: {type: boolean, description: "Present if the plan is admitted. False once it is replaced: it then holds no airspace."}
    EvidencePath: {type: string, enum: [certified, guarded, doomed, residue]}

    Plan:
      type: object
      additionalProperties: false
      required: [operator, reference]
      properties:
        operator: {$ref: "#/components/schemas/Label"}
        reference: {$ref: "#/components/schemas/Label"}
        units: {type: integer, minimum: 1, maximum: 1000, description: Absent means 1.}
        noise_db: {type: integer, minimum: 0, maximum: 120, description: Absent means the airspace's default_noise_db.}
        emergency:
          description: Exempts the plan from noise caps, capacity caps of 0, and freezes without binds_emergencies. Needs scope emergency.
          type: boolean
        exit: {$ref: "#/components/schemas/Exit"}
        aircraft_id: {type: string, maxLength: 128, description: A registration or serial number. Other operators do not see it.}
        contact: {type: string, maxLength: 128, description: Whom to call in an incident. Other operators do not see it.}
        amendment:
          description: The request of POST /v1/plans/{id}/amend that created the plan. Omit it from a plan that you change.
          type: object
          additionalProperties: false
          required: [as_of]
          properties:
            as_of: {$ref: "#/components/schemas/Time"}
            shift_seconds: {type: integer}
            release_after: {$ref: "#/components/schemas/Time"}
            starts_in_air: {type: boolean, description: The route begins after the take-off.}
            passed_route:
              description: The unclipped reservations that begin before the slot of as_of. They hold no airspace.
              type: array
              items: {$ref: "#/components/schemas/Reservation"}
        contingency_for:
          description: >-
            The id of the airborne flight whose overstay or stray the plan's one freeze declares. The flight is your own
            and not replaced by you. The freeze has no schedule, and starts at most 5 minutes ahead. Scope plans
            suffices.
          type: string
        change: {$ref: "#/components/schemas/Change"}
        unless_started:
          description: Refuses the plan if a flight that it replaces has started.
          type: boolean
        unless_started_except:
          description: The ids in replaces to which unless_started does not apply.
          type: array
          items: {type: string}
        flight_start:
          description: The start of a flight that this amendment continues after a stop, or that release 0.3.0 split. Ignored in requests.
          type: string
          format: date-time
        flight_parts:
          description: The parts of a flight that release 0.3.0 split. A new plan with them is refused.
          type: array
          items: {type: string}
        extended_parts:
          description: The parts of its flight with which release 0.3.0 also stored the plan. Ignored in requests.
          type: array
          items: {type: string}
        total_shift_ns:
          description: The sum of the shifts that release 0.3.0 gave this part. Ignored in requests.
          type: integer
          format: int64
        silent:
          description: Present in answers if the plan states 0 dB and amends a silent flight, and so adds no noise. Ignored in requests.
          type: boolean
        exit_freeze_windows:
          description: In a plan of release 0.3.0, the exit also passes the freezes with these windows. Ignored in requests.
          type: array
          items:
            type: object
            required: [start]
            properties:
              start: {$ref: "#/components/schemas/Time"}
              end: {$ref: "#/components/schemas/Time"}
        retry_count:
          description: Makes this another plan than an excluded one with the same reference.
          type: integer
          minimum: 0
        preemption_targets:
          description: The flights that "submit --preempt" replaces next if this plan is excluded. Not part of the id.
          type: array
          items: {type: string}
        rule_version:
          description: Present in answers for a plan that older rules judged. Ignored in requests.
          type: integer
          minimum: 1
          maximum: 2
        import_errors: {description: The count of zones that the plan's import left open. It is not saved., type: integer, minimum: 0}
        airspace:
          description: The settings for which the plan was made. It is refused if they differ from the cluster's.
          type: object
          additionalProperties: false
          properties:
            cell_resolution: {type: integer}
            layer_count: {type: integer}
            layer_height_m: {type: number}
            slot_seconds: {type: integer}
        reservations: {type: array, items: {$ref: "#/components/schemas/Reservation"}}
        constraints: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Constraint"}}
        replaces: {type: array, maxItems: 256, items: {type: string}}
    Exit:
      description: >-
        Lets an amendment of an airborne flight leave the freezes over this cell, layer and time. A target with at least
        the plan's units must reserve that position, and the time is at most 30 s ahead.
      type: object
      additionalProperties: false
      required: [cell, layer, time]
      properties:
        cell: {type: string}
        layer: {type: integer, minimum: 0}
        time: {$ref: "#/components/schemas/Time"}
        current:
          description: >-
            Where the aircraft is now, if a target has the same exit. The freezes over it are passed too. The time is
            within 30 s of now, and that target must reserve the position.
          type: object
          additionalProperties: false
          required: [cell, layer, time]
          properties:
            cell: {type: string}
            layer: {type: integer, minimum: 0}
            time: {$ref: "#/components/schemas/Time"}
    OriginalId: {type: string, description: "The id of the flight's first version. Absent while the plan is pending."}
    Reservation:
      type: object
      additionalProperties: false
      required: [cells, layers, start, end]
      properties:
        cells: {$ref: "#/components/schemas/Cells"}
        layers: {$ref: "#/components/schemas/Layers"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
    Constraint:
      description: >-
        capacity_cap takes cells, limit and optionally layers; noise_cap takes cells and limit_db;
        corridor_closure and corridor_access take corridors and optionally at_least; freeze takes cells and
        optionally layers, exempt_operators and binds_emergencies. Without end, a constraint lasts until its plan is replaced.
      type: object
      additionalProperties: false
      required: [type, start]
      properties:
        type: {type: string, enum: [capacity_cap, noise_cap, corridor_closure, corridor_access, freeze]}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        cells: {$ref: "#/components/schemas/Cells"}
        layers: {$ref: "#/components/schemas/Layers"}
        limit: {type: integer, format: int64, minimum: 0}
        limit_db: {type: integer, minimum: 0, maximum: 120}
        corridors: {type: array, minItems: 1, items: {type: string}}
        at_least: {type: integer, minimum: 1}
        schedule: {$ref: "#/components/schemas/Schedule"}
        reason: {type: string, maxLength: 512, description: Text that every operator can read.}
        exempt_operators:
          description: The operators whose flights pass the freeze. Each sees only itself here.
          type: array
          maxItems: 1000
          items: {$ref: "#/components/schemas/Label"}
        binds_emergencies: {type: boolean}
    Schedule:
      description: Limits a cap or a freeze to weekly periods of local time.
      type: object
      additionalProperties: false
      required: [time_zone, periods]
      properties:
        time_zone: {type: string, description: "An IANA name such as Europe/Paris, or an offset such as +02:00."}
        periods:
          type: array
          minItems: 1
          maxItems: 64
          items:
            type: object
            additionalProperties: false
            required: [days, start, end]
            properties:
              days: {type: array, minItems: 1, items: {type: string, enum: [mon, tue, wed, thu, fri, sat, sun]}}
              start: {type: string, description: "HH:MM or HH:MM:SS."}
              end: {type: string, description: "Up to 24:00. An end before the start is on the next day."}
        utc_offsets:
          description: The time zone's rules as they were saved with the plan. Opaque, and ignored in requests.
          type: string
    Area:
      type: object
      additionalProperties: false
      required: [cells, start, end]
      properties:
        cells: {$ref: "#/components/schemas/Cells"}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}

    AppliedSet:
      description: The read reflects exactly the plans at or below through, and those in plus.
      type: object
      required: [through, plus]
      properties:
        through: {type: string}
        plus: {$ref: "#/components/schemas/Ids"}
    Conflict:
      type: object
      required: [rule, core]
      properties:
        rule: {type: string, enum: [target_inactive, capacity, noise, freeze, corridor]}
        cell: {type: string}
        layer: {type: integer}
        network: {type: string}
        slot_start: {$ref: "#/components/schemas/Time"}
        target: {type: string}
        core: {$ref: "#/components/schemas/Ids"}
    Evidence:
      description: How the answering replica reached the verdict. Replicas may differ in this.
      type: object
      required: [path, frontier, worst_case_units]
      properties:
        path: {$ref: "#/components/schemas/EvidencePath"}
        frontier: {type: string}
        worst_case_units: {type: integer, format: int64}
    SubmitAnswer:
      type: object
      required: [id, status, session]
      properties:
        id: {type: string}
        original_id: {$ref: "#/components/schemas/OriginalId"}
        status: {$ref: "#/components/schemas/Status"}
        active: {$ref: "#/components/schemas/Active"}
        current: {$ref: "#/components/schemas/Current"}
        replaced_by: {type: string}
        position: {type: string}
        session: {type: string}
        conflict: {$ref: "#/components/schemas/Conflict"}
        closed: {$ref: "#/components/schemas/ClosedAreas", description: "The closures that an active emergency crosses, unless reading them takes over 1 s."}
    CheckAnswer:
      type: object
      required: [id, saved, status, applied_set]
      properties:
        id: {type: string}
        original_id: {$ref: "#/components/schemas/OriginalId"}
        saved: {type: boolean, description: Always false.}
        status: {$ref: "#/components/schemas/Status"}
        active: {$ref: "#/components/schemas/Active"}
        current: {$ref: "#/components/schemas/Current"}
        replaced_by: {type: string}
        conflict: {$ref: "#/components/schemas/Conflict"}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    PlanAnswer:
      type: object
      required: [id, status, session, applied_set]
      properties:
        id: {type: string}
        original_id: {$ref: "#/components/schemas/OriginalId"}
        status: {$ref: "#/components/schemas/Status"}
        active: {$ref: "#/components/schemas/Active"}
        filed_at: {$ref: "#/components/schemas/Time"}
        decided_at: {$ref: "#/components/schemas/Time", description: "When this replica, or the one that it copied from, decided. Absent for plans of release 0.1."}
        position: {type: string}
        session: {type: string}
        conflict: {$ref: "#/components/schemas/Conflict"}
        plan: {$ref: "#/components/schemas/Plan"}
        evidence: {$ref: "#/components/schemas/Evidence"}
        current: {$ref: "#/components/schemas/Current"}
        review: {$ref: "#/components/schemas/Review"}
        replaced_by: {type: string}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    ListedPlan:
      description: A plan of another operator is reduced to its constraints.
      type: object
      required: [id, operator, reference, status, position, filed_at]
      properties:
        id: {type: string}
        original_id: {$ref: "#/components/schemas/OriginalId"}
        operator: {type: string}
        reference: {type: string}
        status: {$ref: "#/components/schemas/Status"}
        active: {$ref: "#/components/schemas/Active"}
        replaced_by: {type: string}
        replaced_at: {$ref: "#/components/schemas/Time"}
        replaced_position: {type: string}
        retry_shift_seconds: {type: integer, description: "With plan, for a flight filed with max_delay_seconds: its next delay if it is not admitted, or 0 for none."}
        decided_at: {$ref: "#/components/schemas/Time", description: "When this replica, or the one that it copied from, decided. Absent for plans of release 0.1."}
        filed_at: {$ref: "#/components/schemas/Time"}
        position: {type: string}
        conflict: {$ref: "#/components/schemas/Conflict"}
        plan: {$ref: "#/components/schemas/Plan"}
        evidence: {$ref: "#/components/schemas/Evidence"}
    ListingAnswer:
      type: object
      required: [plans, applied_set]
      properties:
        plans: {type: array, items: {$ref: "#/components/schemas/ListedPlan"}}
        archived_through: {type: string, description: The position through which the page may lack archived plans.}
        next_after: {type: string, description: "The after of the next page, if there may be one."}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    ClosedAreas:
      description: Airspace that a freeze or a capacity cap of 0 closes to new flights.
      type: array
      items:
        type: object
        required: [plan, cells, layers, start, end, reason]
        properties:
          plan: {type: string}
          cells: {$ref: "#/components/schemas/Cells"}
          layers: {$ref: "#/components/schemas/Layers"}
          start: {$ref: "#/components/schemas/Time"}
          end: {$ref: "#/components/schemas/Time"}
          reason: {type: string}
          exempt: {type: boolean, description: The caller's operator has a permit.}
          binds_emergencies: {type: boolean}
    OccupancyAnswer:
      type: object
      required: [entries, closed, applied_set]
      properties:
        closed: {$ref: "#/components/schemas/ClosedAreas"}
        entries:
          type: array
          items:
            type: object
            required: [cell, layer, slot_start, units, capacity]
            properties:
              cell: {type: string}
              layer: {type: integer}
              slot_start: {$ref: "#/components/schemas/Time"}
              units: {type: integer, format: int64}
              capacity: {type: integer, format: int64, description: The capacity after caps.}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    Current: {type: string, description: "The active amendment of this plan, or of the inactive target that excluded it. It is `redacted` if the token may not read it, and in a submission if an outage hides it."}
    AmendRequest:
      description: Has exactly one of shift_seconds, release_after, reservations and coordinates.
      type: object
      additionalProperties: false
      required: [as_of]
      properties:
        as_of: {$ref: "#/components/schemas/Time", description: When the change was decided. It is the same in every resend.}
        shift_seconds: {type: integer}
        release_after: {$ref: "#/components/schemas/Time"}
        reservations: {type: array, items: {$ref: "#/components/schemas/Reservation"}}
        starts_in_air: {type: boolean, description: "The aircraft follows its present route until the new one begins, which has no take-off."}
        exit: {$ref: "#/components/schemas/Exit"}
        reference: {$ref: "#/components/schemas/Label"}
        coordinates: {description: "As in FlightRequest, with the following fields."}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        altitude_m: {type: number}
        speed_mps: {type: number}
        climb_mps: {type: number}
        descent_mps: {type: number}
        ground_elevation_m: {type: number}
        horizontal_margin_m: {type: number}
        vertical_margin_m: {type: number}
        time_margin_s: {type: number}
        cover_version: {type: integer, description: Absent means 1.}
    FlightRequest:
      type: object
      required: [plan]
      properties:
        plan: {$ref: "#/components/schemas/Plan"}
        coordinates: {description: "GeoJSON, ASTM F3548 volumes or a QGroundControl plan."}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        altitude_m: {type: number}
        speed_mps: {type: number}
        climb_mps: {type: number}
        descent_mps: {type: number}
        ground_elevation_m: {type: number}
        horizontal_margin_m: {type: number}
        vertical_margin_m: {type: number}
        time_margin_s: {type: number}
        cover_version: {type: integer, description: Absent means 1.}
    FlightAnswer:
      type: object
      required: [plan, warnings, delay_seconds, take_off]
      properties:
        delay_seconds: {type: integer, description: The delay that was booked.}
        take_off: {type: string, format: date-time, description: The request's start plus the delay.}
        verdict: {$ref: "#/components/schemas/SubmitAnswer"}
        plan: {$ref: "#/components/schemas/Plan"}
        warnings: {type: array, items: {type: string}}
    FlightBatchRequest:
      type: object
      required: [flights]
      properties:
        flights: {type: array, minItems: 1, maxItems: 256, items: {$ref: "#/components/schemas/FlightRequest"}}
    FlightBatchAnswer:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/FlightResult"}}
    FlightResult:
      oneOf:
        - $ref: "#/components/schemas/FlightAnswer"
        - $ref: "#/components/schemas/ErrorAnswer"
    Alternative:
      type: object
      required: [delay_seconds, layer_offset, plan]
      properties:
        delay_seconds: {type: integer}
        layer_offset: {type: integer}
        plan: {$ref: "#/components/schemas/Plan"}
    AlternativesAnswer:
      type: object
      required: [applied_set]
      properties:
        delay: {$ref: "#/components/schemas/Alternative"}
        layer: {$ref: "#/components/schemas/Alternative"}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    ClosureAnswer:
      type: object
      required: [plans]
      properties:
        plans: {type: array, items: {type: string}}
    ZoneSyncRequest:
      type: object
      additionalProperties: false
      required: [operator, source]
      properties:
        operator: {$ref: "#/components/schemas/Label"}
        source: {type: string, pattern: "^[A-Za-z0-9._-]{1,32}$"}
        zones: {description: "A JSON file of zones in a format of `skyway import`, or the text of any such file."}
        zones_base64: {type: string, description: "In place of zones, any such file. With gzip it may extract to 4 MiB."}
        dry_run: {type: boolean}
        max_cancellations: {type: integer, minimum: 0, description: "Absent means 10, or a quarter of the file's zones if that is more. A file without zones needs it."}
        ground_elevation_m: {type: number}
        ground_variation_m: {type: number}
        ignore_attributes: {type: array, items: {type: string}}
        as_of:
          type: string
          format: date-time
          description: >-
            The cluster's time when the request was first sent; keep it in a resend. If a later plan contradicts the
            file, that plan stays, nothing is reopened, and the answer has a defect. Default: now.
    ZoneSyncAnswer:
      type: object
      required: [zone_count, changes, warnings]
      properties:
        zone_count: {type: integer}
        changes:
          type: array
          items:
            type: object
            required: [action, reference]
            properties:
              action: {type: string, enum: [add, replace, renew, cancel]}
              reference: {type: string}
              id: {type: string, description: Absent in a dry run.}
        warnings: {type: array, items: {type: string}}
        defect: {type: string, description: Why nothing was reopened. Absent if the closures equal the zones.}
        session: {type: string, description: Absent in a dry run.}
    ClearanceAnswer:
      type: object
      required: [id, cleared, closed, applied_set]
      properties:
        id: {type: string}
        cleared: {type: boolean}
        denial: {type: string, enum: [not_admitted, replaced, no_reservations, ended, unmerged_part, closed, too_early, take_off_passed]}
        valid_from: {type: string, format: date-time, description: "30 s before the first reservation of the current or next leg. The flight is cleared only after it."}
        replaced_by: {type: string}
        current: {$ref: "#/components/schemas/Current"}
        closed: {$ref: "#/components/schemas/ClosedAreas"}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    ReviewRequest:
      type: object
      required: [action]
      properties:
        action: {type: string, enum: [dismiss, revise]}
        plan: {$ref: "#/components/schemas/Plan"}
    Review:
      type: object
      required: [id, reviewer, reviewed_at]
      properties:
        id: {type: string, description: The plan that records the review.}
        reviewer: {type: string}
        reviewed_at: {$ref: "#/components/schemas/Time"}
        revision: {type: string, description: Absent for a dismissal.}
    ReviewAnswer:
      type: object
      required: [review, session]
      properties:
        review: {$ref: "#/components/schemas/Review"}
        revision: {$ref: "#/components/schemas/SubmitAnswer"}
        session: {type: string}
    StateAnswer:
      type: object
      required: [admitted, excluded, quarantined, digest, applied_set]
      properties:
        admitted: {type: integer, format: int64}
        excluded: {type: integer, format: int64}
        quarantined: {type: integer, format: int64}
        digest: {type: string}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    CertificateAnswer:
      type: object
      required: [certificate, applied_set]
      properties:
        certificate:
          type: object
          required: [id, position, path, frontier, worst_case_units, concurrent_count, figures]
          properties:
            id: {type: string}
            position: {type: string}
            path: {$ref: "#/components/schemas/EvidencePath"}
            frontier: {type: string}
            worst_case_units: {type: integer, format: int64}
            concurrent_count: {type: integer}
            figures:
              type: array
              items:
                type: object
                required: [rule, cell, slot_start, load, limit]
                properties:
                  rule: {type: string, enum: [capacity, noise]}
                  cell: {type: string}
                  layer: {type: integer}
                  slot_start: {$ref: "#/components/schemas/Time"}
                  load: {type: integer, format: int64}
                  limit: {type: integer, format: int64}
        related:
          description: The lower admitted plans that a check needs. Only with scope read or authority.
          type: array
          items:
            type: object
            required: [id, position, plan]
            properties:
              id: {type: string}
              position: {type: string}
              plan: {$ref: "#/components/schemas/Plan"}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    PlanOrderAnswer:
      type: object
      required: [order, applied_set]
      properties:
        order:
          type: object
          required: [id, position, after]
          properties:
            id: {type: string}
            position: {type: string}
            after:
              type: array
              items:
                type: object
                required: [id, reason]
                properties:
                  id: {type: string}
                  reason: {type: string, enum: [target, core, freeze, release, component, configuration]}
            hyperedge: {$ref: "#/components/schemas/Conflict"}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    Change:
      description: A change of the configuration, with exactly one field besides base_version. It needs scope configuration.
      type: object
      required: [base_version]
      properties:
        base_version: {type: integer, minimum: 0}
        airspace:
          type: object
          properties:
            default_capacity: {type: integer, minimum: 0}
            capacities:
              type: array
              items:
                type: object
                required: [cells, capacity]
                properties:
                  cells: {$ref: "#/components/schemas/Cells"}
                  capacity: {type: integer, minimum: 0}
            default_cells: {description: The cells that follow the default again., type: array, items: {type: string}}
            retired_corridors: {type: array, items: {type: string}}
            reinstated_corridors: {type: array, items: {type: string}}
            start: {$ref: "#/components/schemas/Time"}
        operator: {$ref: "#/components/schemas/OperatorSettings"}
        token_keys:
          type: object
          required: [jwks]
          properties:
            jwks: {description: The text of token-keys.json., type: string}
        cluster_version:
          description: Finalizes an upgrade, if every node serves and supports this version.
          type: object
          properties:
            number: {type: integer, minimum: 4}
        token_issuers:
          type: object
          properties:
            issuers:
              type: array
              items:
                type: object
                required: [issuer, audience]
                properties:
                  issuer: {type: string}
                  audience: {type: string}
                  jwks: {description: The text of a JWK set., type: string}
                  jwks_url: {type: string}
                  ca_certificates: {description: PEM., type: string}
                  privileged_scopes: {type: array, items: {type: string, enum: [authority, configuration, read, recovery]}}
    Violations:
      type: object
      required: [ids, complete, applied_set]
      properties:
        ids: {type: array, items: {type: string}}
        complete: {type: boolean}
        earliest_start: {$ref: "#/components/schemas/Time"}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    OperatorSettings:
      description: All settings of one operator. An absent field has its default.
      type: object
      required: [operator]
      properties:
        operator: {$ref: "#/components/schemas/Label"}
        suspended: {type: boolean}
        tokens_revoked_before: {$ref: "#/components/schemas/Time"}
        token_generation: {description: The cluster's own tokens need a claim generation of at least this., type: integer, minimum: 1}
        max_request_rate: {type: integer, minimum: 1}
        max_memory_bytes: {type: integer, minimum: 1}
        max_zone_unit_triples: {type: integer, minimum: 1}
    ConfigurationAnswer:
      type: object
      required: [version, operators, retired_corridors, history, applied_set]
      properties:
        version: {type: integer}
        operators: {type: array, items: {$ref: "#/components/schemas/OperatorSettings"}}
        retired_corridors: {type: array, items: {type: string}}
        history:
          type: array
          items:
            type: object
            required: [version, id, position, filed_at, plan]
            properties:
              version: {type: integer}
              id: {type: string}
              position: {type: string}
              filed_at: {$ref: "#/components/schemas/Time"}
              plan: {$ref: "#/components/schemas/Plan"}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    Explanation:
      type: object
      required: [id, status, position, path, summary, details, members, applied_set]
      properties:
        id: {type: string}
        status: {$ref: "#/components/schemas/Status"}
        position: {type: string}
        path: {$ref: "#/components/schemas/EvidencePath"}
        active: {$ref: "#/components/schemas/Active"}
        replaced_by: {type: string}
        summary: {type: string}
        details: {type: array, items: {type: string}}
        certificate:
          type: object
          properties:
            frontier: {type: string}
            worst_case_units: {type: integer, format: int64}
        conflict: {$ref: "#/components/schemas/Conflict"}
        relation: {type: string, enum: [hyperedge, order_dependent_pair]}
        members: {$ref: "#/components/schemas/Ids"}
        figures:
          type: object
          properties:
            unit: {type: string, enum: [units, decibels]}
            flight_count: {type: integer}
            total: {type: number}
            limit: {type: number}
            limit_source: {type: string}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
    FeedEvent:
      type: object
      required: [type, position]
      properties:
        type: {type: string, enum: [verdict, replacement, closure, reopened, progress]}
        position: {type: string}
        plan: {$ref: "#/components/schemas/ListedPlan"}
        replaced: {$ref: "#/components/schemas/Ids", description: "The caller's plans that the plan withdrew."}
        covered: {$ref: "#/components/schemas/Ids", description: "The caller's flights that were active at the plan's position and had yet to pass through its closures."}
        reopened: {$ref: "#/components/schemas/Ids", description: "The closures that the plan lifted from the caller's flights, if any."}
        cursor: {type: string, description: "The event's id, if that is not its position."}
    Airspace:
      type: object
      properties:
        cell_resolution: {type: integer}
        layer_count: {type: integer}
        layer_height_m: {type: number}
        slot_seconds: {type: integer}
        default_capacity: {type: integer}
        default_noise_db: {type: integer}
        earlier_noise_defaults:
          description: Each earlier default_noise_db and its last position. Present only with the parameter version.
          type: array
          items:
            type: object
            required: [noise_db, through]
            properties:
              noise_db: {type: integer}
              through: {type: string}
        max_linked_corridors: {type: integer}
        capacities:
          type: array
          items:
            type: object
            properties:
              cells: {$ref: "#/components/schemas/Cells"}
              capacity: {type: integer}
        corridor_networks:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              corridors:
                type: array
                items:
                  type: object
                  properties:
                    name: {type: string}
                    cells: {$ref: "#/components/schemas/Cells"}
    ProvisionalSuspension:
      type: object
      required: [operator, version, suspended]
      properties:
        operator: {type: string}
        version: {type: integer, format: int64, minimum: 1, description: The operator's entry with the highest version counts.}
        suspended: {type: boolean}
    ProvisionalSuspensions:
      type: object
      required: [entries]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/ProvisionalSuspension"}}
    RecoveryAnswer:
      type: object
      required: [incarnation, voting, witness, has_run, suspended, service_time, clock_lag_seconds, detail]
      properties:
        incarnation: {type: string, description: Names the node's current recovery in a statement.}
        voting: {type: boolean}
        witness: {type: boolean, description: "The node has finished a recovery with its present disk, or has never voted in a layout that has run."}
        new_machine: {type: boolean, description: Present while the node waits for one more voter or for only_process.}
        has_run: {type: boolean, description: The node knows that its shard group has run before.}
        suspended: {type: array, items: {type: string}, description: The nodes that must recover before their votes count again.}
        service_time: {type: string, format: date-time}
        service_time_disputed: {type: boolean, description: "Present while the position clock and a wall clock contradict service_time."}
        clock_lag_seconds: {type: integer, description: How far positions stay behind the service time.}
        detail: {type: string, description: "What the recovery waits for, or empty."}
        layouts:
          type: array
          description: The node's layouts, oldest first. There are two during a layout change.
          items:
            type: object
            required: [id, generation, topology]
            properties:
              id: {type: string}
              generation: {type: integer}
              topology: {type: object}
              recovery: {$ref: "#/components/schemas/RecoveryAnswer"}
    RoutingAnswer:
      type: object
      required: [shards]
      properties:
        shards: {type: array, items: {type: integer}}
    ClusterAnswer:
      type: object
      required: [node, topology, shard_map]
      properties:
        node: {type: string, description: The node that answers.}
        generation: {type: integer, description: Rises with each layout change.}
        session_key: {type: string, description: "Names the cluster in a session file. A successor inherits it."}
        cluster_id: {type: string, description: A successor has another.}
        origin: {type: string, description: The last position of the history that the cluster has inherited.}
        lost_ranges:
          type: array
          description: Restores have lost plans strictly between these positions.
          items:
            type: object
            required: [after, before]
            properties:
              after: {type: string}
              before: {type: string}
              kept_through: {type: string, description: The end of the plans that a salvage has kept in the range.}
        topology:
          type: object
          properties:
            regions:
              type: array
              items:
                type: object
                properties: {name: {type: string}, lat: {type: number}, lng: {type: number}}
            nodes:
              type: array
              items:
                type: object
                properties:
                  name: {type: string}
                  region: {type: string}
                  shard: {type: integer}
                  host: {type: string}
                  peer_port: {type: integer}
                  api_port: {type: integer}
                  grpc_port: {type: integer}
        shard_map:
          type: object
          properties:
            shard_count: {type: integer}
            first_zones: {type: array, items: {type: integer}}
            network_zones: {type: array, items: {type: integer}}
    StatusAnswer:
      type: object
      required: [node, region, shard, serving, detail, through]
      properties:
        node: {type: string}
        region: {type: string}
        shard: {type: integer}
        serving: {type: boolean, description: Whether the node can get a plan decided.}
        detail: {type: string, description: "Why the node does not serve, or empty."}
        through: {type: string}
        freed_through: {type: string, description: The position through which the space of archived plans is free.}
        configuration_version: {type: integer}
        cluster_version:
          type: object
          properties:
            active: {type: integer, description: The version whose formats and rules the node writes.}
            pinned: {type: integer, description: The version that a release needs to open the data directory.}
            latest: {type: integer, description: The highest version of the node's release.}
            serving: {type: boolean}
            changes_layout: {type: boolean}
            differing_nodes: {type: array, items: {type: string}, description: The nodes whose last digest differed from this node's.}
        lag_micros: {type: integer, format: int64, description: "How far through is behind the node's clock."}
        verdict_latency: {type: object, description: Diagnostics whose fields may change.}
        waiting_request_count: {type: integer}
        disk_level: {type: string, enum: [normal, full, exhausted], description: Which new plans the node's own disk has space for.}
        bbr_available: {type: boolean, description: "Whether bulk transfers and other TCP connections that lose packets use BBR, instead of the host's default congestion control."}
        datagram_bytes_by_peer: {type: object, additionalProperties: {type: integer}, description: "The size of a full datagram to each connected node of the shard group, or 0 if replication uses TCP."}
        replication: {type: object, description: Diagnostics whose fields may change.}
        engine: {type: object, description: Diagnostics whose fields may change.}
        counters: {type: object, additionalProperties: {type: integer, format: int64}}
    ClusterStatusAnswer:
      type: object
      required: [time, nodes]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        nodes:
          type: array
          items:
            type: object
            required: [name]
            properties:
              name: {type: string}
              status: {$ref: "#/components/schemas/StatusAnswer"}
              error: {type: string, description: Why the node gave no report.}
    GridCell:
      type: object
      required: [cell, capacity, boundary]
      properties:
        cell: {type: string}
        capacity: {type: integer, format: int64, description: The capacity before caps.}
        boundary:
          description: The vertices, each as longitude and latitude in degrees.
          type: array
          items: {type: array, minItems: 2, maxItems: 2, items: {type: number}}
    GridAnswer:
      type: object
      required: [center, cells]
      properties:
        center: {$ref: "#/components/schemas/GridCell"}
        cells: {type: array, items: {$ref: "#/components/schemas/GridCell"}}
    HealthAnswer: {type: object, required: [status], properties: {status: {type: string, enum: [serving]}}}
    LivenessAnswer: {type: object, required: [status], properties: {status: {type: string}}}
    ErrorAnswer:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              type: string
              enum: [invalid_request, unauthenticated, forbidden, not_found, method_not_allowed,
                     limit_exceeded, overloaded, unavailable, outcome_unknown, history_lost, archived]
            message: {type: string}
        applied_set: {$ref: "#/components/schemas/AppliedSet"}
