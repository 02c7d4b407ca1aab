// Starts the console and shows the page that the URL's fragment names.

import { AirspacePage } from "./airspace-page.js";
import { apiEvents, callApi, getToken, saveToken, setToken } from "./api.js";
import { setCellResolution } from "./cells.js";
import { synchronizeClock } from "./clock.js";
import { ClusterMonitor } from "./cluster-monitor.js";
import { ClusterPage, createSummary, describeStaleness } from "./cluster-page.js";
import {
  createButton,
  createElement,
  createErrorMessage,
  createUserText,
  setChildren,
} from "./dom.js";
import { updateChildren } from "./dom-update.js";
import { handleNavigation } from "./focus.js";
import { PlansPage } from "./plans-page.js";
import { repeatWhileVisible } from "./polling.js";
import { QuarantinePage } from "./quarantine-page.js";
import { createSignInPage, readIdentity } from "./sign-in.js";
import { claimHistoryEntry, setTabUser, suspendTabUser } from "./tab-user.js";

/**
 * Each constructor takes the context and a signal that ends the page. A page has an `element`, and
 * `showParameters` for each change of the fragment's parameters. It may have a `focusTarget`.
 */
const PAGE_CLASS_BY_NAME = new Map([
  ["airspace", AirspacePage],
  ["cluster", ClusterPage],
  ["plans", PlansPage],
  ["quarantine", QuarantinePage],
]);
const RETRY_DELAY_MILLIS = 2000;

const pageElement = document.getElementById("page");
const warningElement = document.getElementById("warning");
const summaryElement = document.getElementById("summary");
const identityElement = document.getElementById("identity");
let signInController = new AbortController();

/** The `name`, `page` and `controller` of the page that is shown. */
let current;

function closePage() {
  current?.controller.abort();
  current = undefined;
}

/** Returns the element that takes a lost focus. */
function showPage(context) {
  const [, path, query] = location.hash.match(/^#?\/?([^?]*)\??(.*)$/);
  const name = PAGE_CLASS_BY_NAME.has(path) ? path : "airspace";
  if (current?.name !== name) {
    closePage();
    for (const link of document.querySelectorAll("nav a")) {
      link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;
    }
    const controller = new AbortController();
    const PageClass = PAGE_CLASS_BY_NAME.get(name);
    current = { name, controller, page: new PageClass(context, controller.signal) };
    setChildren(pageElement, current.page.element);
  }
  current.page.showParameters?.(Object.fromEntries(new URLSearchParams(query)));
  return current.page.focusTarget ?? pageElement;
}

function stopConsole() {
  signInController.abort();
  closePage();
  for (const element of [warningElement, summaryElement, identityElement]) {
    setChildren(element);
  }
}

function showSignIn(refusal) {
  stopConsole();
  setToken(null);
  suspendTabUser();
  setChildren(pageElement, createSignInPage(refusal, startConsole));
}

/** The reload also drops the cached answers, which may show lost plans. */
function showHistoryLoss() {
  stopConsole();
  const message =
    "The cluster was restored from a backup, and closures and reviews that you filed may be lost. " +
    "Reload, check them, and file the missing ones again.";
  setChildren(
    pageElement,
    createErrorMessage({ message }),
    createButton("Reload", () => location.reload(), { id: "reload" }),
  );
}

/** Also deletes the drafts and the URL's parameters, which the expiry of a token only hides. */
function signOut() {
  setTabUser(undefined);
  showSignIn();
  history.replaceState(null, "", location.pathname);
}

function showHealth(monitor) {
  updateChildren(warningElement, describeStaleness(monitor));
  updateChildren(summaryElement, createSummary(monitor));
}

function showIdentity({ cluster, identity }) {
  setChildren(
    identityElement,
    createElement("span", {}, `node ${cluster.node}`),
    identity.scopes === undefined
      ? createElement("span", {}, "no TLS or tokens")
      : [
          createElement(
            "span",
            { title: `scopes: ${identity.scopes.join(", ")}` },
            createUserText(identity.operator),
          ),
          createButton("Sign out", signOut, { id: "sign-out" }),
        ],
  );
}

async function readLayout() {
  return { cluster: await callApi("/v1/cluster"), airspace: await callApi("/v1/airspace") };
}

function formatLayout({ cluster, airspace }) {
  return JSON.stringify([cluster.topology, airspace.corridor_networks]);
}

/** The pages and the monitor keep the nodes and corridors of `context`. */
async function restartIfLayoutChanged(context, signal) {
  // The monitor reports a node that does not answer.
  const layout = await readLayout().catch(() => context);
  if (!signal.aborted && formatLayout(layout) !== formatLayout(context)) {
    stopConsole();
    await startConsole();
  }
}

async function startConsole() {
  signInController.abort();
  signInController = new AbortController();
  const { signal } = signInController;
  try {
    const { cluster, airspace } = await readLayout();
    const identity = await readIdentity();
    await synchronizeClock();
    signal.throwIfAborted();
    // The monitor reports a node that does not answer.
    repeatWhileVisible(() => synchronizeClock().catch(() => undefined), signal);

    setTabUser(identity.operator);
    saveToken();
    setCellResolution(airspace.cell_resolution);
    const monitor = new ClusterMonitor(cluster, signal);
    const context = { cluster, airspace, monitor, identity };
    repeatWhileVisible(() => restartIfLayoutChanged(context, signal), signal);
    showIdentity(context);
    monitor.addListener(() => showHealth(monitor), signal);
    handleNavigation(pageElement, () => showPage(context), signal);
    showPage(context);
  } catch (error) {
    if (!signal.aborted) {
      setChildren(
        pageElement,
        createErrorMessage(error),
        getToken() && createButton("Sign out", signOut, { id: "sign-out" }),
      );
      setTimeout(() => signal.aborted || startConsole(), RETRY_DELAY_MILLIS);
    }
  }
}

apiEvents.addEventListener("unauthenticated", (event) => {
  // A closed page can still send a request, without a token.
  if (getToken() || !pageElement.querySelector(".sign-in")) {
    showSignIn(getToken() && event.detail);
  }
});
apiEvents.addEventListener("historylost", showHistoryLoss);
window.addEventListener("hashchange", claimHistoryEntry);
claimHistoryEntry();
startConsole();
