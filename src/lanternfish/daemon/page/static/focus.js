// Keeps the keyboard's place when the control that has the focus is moved, disabled, hidden or removed.
//
// The browser would drop the focus to the top of the page. Here it returns to the control if it can, and otherwise
// waits on the nearest thing that is still around it.

let trail = []; // The control that last had the focus, followed by its ancestors.
let standIn = null; // The ancestor that holds the focus for it.

function recover() {
  const [control, ...ancestors] = trail;
  const { activeElement, body } = document;
  if (!control || !(activeElement === control ? control.disabled || !control.getClientRects().length : [body, standIn].includes(activeElement))) return;
  if (!control.disabled && control.getClientRects().length) return control.focus({ preventScroll: true });
  if (activeElement === standIn) return;
  const nearest = (standIn = ancestors.find((one) => one.offsetHeight > 0) ?? document.querySelector("main"));
  if (nearest.tabIndex < 0 && !nearest.hasAttribute("tabindex")) {
    nearest.tabIndex = -1;
    nearest.addEventListener("blur", () => nearest.removeAttribute("tabindex"), { once: true });
  }
  nearest.focus({ preventScroll: true });
}

export function keepFocusNearby() {
  addEventListener("focusin", ({ target }) => {
    if (target === standIn) return;
    [trail, standIn] = [[], null];
    for (let one = target; one && one !== document.body; one = one.parentElement) trail.push(one);
  });
  // A click on nothing drops the focus on purpose.
  addEventListener("pointerdown", ({ target }) => trail[0]?.contains(target) || (trail = []));
  new MutationObserver(recover).observe(document.body, { subtree: true, childList: true, attributeFilter: ["disabled", "hidden"] });
}
