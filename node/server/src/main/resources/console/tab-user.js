// Keeps one user's drafts and searches from the next user of the tab.

const OPERATOR_KEY = "skyway-operator";

/** Removes the parameters of the current history entry if another user made it. */
export function claimHistoryEntry() {
  const operator = sessionStorage.getItem(OPERATOR_KEY);
  const isForeign = history.state !== null && history.state !== operator;
  history.replaceState(
    operator,
    "",
    isForeign ? location.pathname + location.hash.split("?")[0] : undefined,
  );
}

/** Deletes what any user but `operator` has left. `operator` is undefined after a sign-out. */
export function setTabUser(operator) {
  if (operator !== sessionStorage.getItem(OPERATOR_KEY)) {
    sessionStorage.clear();
  }
  if (operator !== undefined) {
    sessionStorage.setItem(OPERATOR_KEY, operator);
  }
  claimHistoryEntry();
}
