// The cluster's time, which the browser's clock may miss by any amount.

import { callApi } from "./api.js";

let offsetMillis = 0;

export function getServiceMillis() {
  return Date.now() + offsetMillis;
}

/** Returns the cluster's time. The answer's delay makes it early, and never late. */
export async function synchronizeClock() {
  const serviceMillis = Date.parse((await callApi("/v1/recovery")).service_time);
  offsetMillis = serviceMillis - Date.now();
  return serviceMillis;
}
