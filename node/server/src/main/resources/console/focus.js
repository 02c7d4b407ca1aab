// Keeps the keyboard's focus in the page across a change of the URL's fragment.

/** Returns a selector that also finds `element` after its page has been built again. */
function formatSelector(element) {
  const href = element.getAttribute("href");
  const ancestor = element.closest("[id]");
  return href && ancestor && `#${ancestor.id} a[href="${CSS.escape(href)}"]`;
}

/** Focuses `selector` in `container` once it has loaded, unless `signal` aborts first. */
function focusWhenLoaded(container, selector, signal) {
  const tryFocus = () => {
    const element = container.querySelector(selector);
    if (element) {
      observer.disconnect();
      element.focus();
    }
  };
  const observer = new MutationObserver(tryFocus);
  observer.observe(container, { childList: true, subtree: true });
  signal.addEventListener("abort", () => observer.disconnect());
  tryFocus();
}

/**
 * Calls `showPage` at each change of the fragment. Back and Forward then focus the link by which the
 * user left that URL. A lost focus goes to the element that `showPage` returns.
 */
export function handleNavigation(container, showPage, signal) {
  const selectorByUrl = new Map();
  let isTraversal = false;
  let restoration;
  const onHashChange = ({ oldURL, newURL }) => {
    restoration?.abort();
    if (!isTraversal) {
      selectorByUrl.set(oldURL, formatSelector(document.activeElement));
    }
    const defaultTarget = showPage();
    if (document.activeElement === document.body) {
      defaultTarget.focus();
    }
    if (isTraversal && selectorByUrl.get(newURL)) {
      restoration = new AbortController();
      focusWhenLoaded(container, selectorByUrl.get(newURL), restoration.signal);
    }
  };
  // Only a visited history entry has a state.
  const onPopState = ({ state }) => {
    isTraversal = state !== null;
  };
  window.addEventListener("popstate", onPopState, { signal });
  window.addEventListener("hashchange", onHashChange, { signal });
  for (const type of ["keydown", "pointerdown"]) {
    window.addEventListener(type, () => restoration?.abort(), { signal });
  }
}
