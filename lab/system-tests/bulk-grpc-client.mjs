// Usage: node bulk-grpc-client.mjs ENDPOINT CA_FILE TOKEN MESSAGES_FILE CALL_COUNT
// Sends the messages in each of CALL_COUNT SubmitPlans calls on one connection, and prints the count of each outcome.
import { readFileSync } from "node:fs";
import { connect } from "node:http2";

const [endpoint, caFile, token, messagesFile, callCount] = process.argv.slice(2);
const session = connect(endpoint, { ca: readFileSync(caFile), maxSessionMemory: 1000 });
const body = readFileSync(messagesFile);
const outcomes = {};
let openCount = Number(callCount);

function printOutcomesAndExit() {
  console.log(JSON.stringify(outcomes));
  process.exit(0);
}

session.on("error", console.error);
setTimeout(printOutcomesAndExit, 70_000);
for (let index = 0; index < callCount; index++) {
  const call = session.request({
    ":method": "POST",
    ":path": "/skyway.v1.Skyway/SubmitPlans",
    "content-type": "application/grpc",
    te: "trailers",
    authorization: `Bearer ${token}`,
  });
  let outcome = "no status";
  call.on("trailers", (trailers) => {
    outcome = `status ${trailers["grpc-status"]}`;
  });
  call.on("error", console.error);
  call.on("close", () => {
    outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
    if (--openCount === 0) printOutcomesAndExit();
  });
  setTimeout(() => call.resume(), 0);
  call.end(body);
}
