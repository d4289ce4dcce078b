// Asks the node that served this page. The session's token goes in a header, which no other site can make a browser send.

const TOKEN = 'quire-session';
const TIMEOUT_MILLIS = 60_000;
const TOO_MANY_REQUESTS = 429;
const UNAUTHORIZED = 401;
const LARGEST_BODY_BYTES = 64 << 10;

/** This page's own. What it shows belongs to that session, so it never acts under another that a second tab has begun. */
let token = localStorage.getItem(TOKEN);

/** Whether the address may name something of that session's, which whoever logs in next must not be shown. */
let hasShownSession = false;

function startAfresh() {
  if (hasShownSession) {
    history.replaceState(null, '', location.pathname + location.search);
  }
  document.body.replaceChildren();
  location.reload();
}

// A page that the browser brings back from its history has missed the other tabs' changes.
['storage', 'pageshow'].forEach(event => addEventListener(event, () => localStorage.getItem(TOKEN) !== token && startAfresh()));

async function ask(method, path, parameters, authorization, { timeoutMillis = TIMEOUT_MILLIS, body } = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null && value !== ''));
  const json = body && JSON.stringify(body);
  // A node hangs up on more, and a browser that is still sending doesn't show why.
  if (json && new Blob([json]).size > LARGEST_BODY_BYTES) {
    throw new Error('Nothing was sent: the console sends at most 64 KiB at once. Use a client for more.');
  }
  const response = await fetch(`api/${path}?${query}`, {
    method,
    body: json,
    credentials: 'omit',
    headers: { 'Content-Type': 'application/json', ...authorization && { Authorization: authorization } },
    signal: AbortSignal.timeout(timeoutMillis),
  }).catch(() => {
    throw new Error("This node doesn't answer. Every other node serves the console too.");
  });
  if (!response.ok) {
    throw Object.assign(new Error((await response.text()).trim()), { status: response.status });
  }
  return response.json();
}

async function inSession(method, path, parameters, options) {
  try {
    const answer = await ask(method, path, parameters, token && `Bearer ${token}`, options);
    hasShownSession = token !== null;
    return answer;
  } catch (failure) {
    if (token && needsLogin(failure)) {
      forgetSession();
    }
    throw failure;
  }
}

function forgetSession() {
  if (localStorage.getItem(TOKEN) === token) {
    localStorage.removeItem(TOKEN);
  }
  startAfresh();
}

export const needsLogin = failure => failure.status === UNAUTHORIZED;

/** A request that is refused for coming too soon has done nothing. */
async function patiently(...request) {
  try {
    return await inSession(...request);
  } catch (failure) {
    if (failure.status !== TOO_MANY_REQUESTS) {
      throw failure;
    }
    await new Promise(resume => setTimeout(resume, 1000));
    return inSession(...request);
  }
}

export const api = (path, parameters = {}, timeoutMillis) => patiently('GET', path, parameters, { timeoutMillis });

export const order = (path, parameters, body) => patiently('POST', path, parameters, { body });

export async function logIn(name, password) {
  const pair = btoa(String.fromCharCode(...new TextEncoder().encode(`${name}:${password}`)));
  ({ token } = await ask('POST', 'session', {}, `Basic ${pair}`));
  localStorage.setItem(TOKEN, token);
}

export const logOut = () => order('session/end', {}).finally(forgetSession);
