// A part of the page that is fetched: it shows that it is loading, then its content or why there is none.
import { box, button, notice, present } from './page.js';

const REFRESH_MILLIS = 5000;

/** Keeps the focus on the control with the same text. */
export function replace(made, children) {
  const focused = made.contains(document.activeElement) && document.activeElement.textContent;
  made.replaceChildren(...present(children));
  [...made.querySelectorAll('a, button')].find(control => control.textContent === focused)?.focus({ preventScroll: true });
}

/** A live one keeps itself current while it is in view. */
export function panel(fetchData, render, { live = true } = {}) {
  const made = box('panel', box('skeleton'));
  let latest = 0;
  let shown;
  let timer;

  async function load(isQuiet) {
    const mine = ++latest;
    clearTimeout(timer);
    made.ariaBusy = !isQuiet;
    const { data, failure } = await fetchData().then(data => ({ data }), failure => ({ failure }));
    if (mine !== latest) {
      return;
    }
    made.ariaBusy = false;
    // Drawing the same again would take away what somebody has selected.
    const text = JSON.stringify(data ?? failure.message);
    if (text !== shown || !isQuiet) {
      shown = text;
      replace(made, failure ? notice([failure.message, button('Try again', () => load(false))], 'bad') : render(data));
    }
    if (live && !(failure?.status < 429)) {
      refreshLater();
    }
  }

  function refreshLater() {
    timer = setTimeout(() => made.isConnected && (document.hidden ? refreshLater() : load(true)), REFRESH_MILLIS);
  }

  made.addEventListener('reload', () => load(false));
  load(false);
  return made;
}

export const reloadPanels = () => document.querySelectorAll('main .panel').forEach(each => each.dispatchEvent(new Event('reload')));
