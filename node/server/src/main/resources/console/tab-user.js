// Keeps one user's drafts and searches from the next user of the tab.

const OPERATOR_KEY = "skyway-operator";

/** The `operator` and URL `fragment` of the user whose token the node has refused. */
const LAST_USER_KEY = "skyway-last-user";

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

/** Removes the user's parameters from the address bar, until the same user signs in again. */
export function suspendTabUser() {
  const operator = sessionStorage.getItem(OPERATOR_KEY);
  if (operator !== null) {
    sessionStorage.setItem(LAST_USER_KEY, JSON.stringify({ operator, fragment: location.hash }));
    sessionStorage.removeItem(OPERATOR_KEY);
    claimHistoryEntry();
  }
}

/** Deletes what any user but `operator` has left. `operator` is undefined after a sign-out. */
export function setTabUser(operator) {
  const lastUser = JSON.parse(sessionStorage.getItem(LAST_USER_KEY));
  sessionStorage.removeItem(LAST_USER_KEY);
  if (operator !== (lastUser?.operator ?? sessionStorage.getItem(OPERATOR_KEY))) {
    sessionStorage.clear();
  } else if (lastUser?.fragment.startsWith(`${location.hash}?`)) {
    history.replaceState(operator, "", lastUser.fragment);
  }
  if (operator !== undefined) {
    sessionStorage.setItem(OPERATOR_KEY, operator);
  }
  claimHistoryEntry();
}
