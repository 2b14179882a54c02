import { install } from "./release.js";

// The page that downloads the app at the first visit, and mends it at /?install.
// A model wrote its Arabic, Spanish and French, and no speaker has checked them.

/** @type {Record<string, Record<"working" | "failed" | "refused" | "unfit" | "again", string>>} */
const languages = {
  en: {
    working: "Downloading Driftwood. Keep this page open.",
    failed: "The download did not finish. Check your connection and your free space. If both are fine, quit the browser and open it again.",
    refused: "This site's files are not the ones that your network signed, so they were not installed. Tell your operator.",
    unfit: "This browser cannot run Driftwood. Use an up-to-date Chrome, Firefox or Safari, and not a private window.",
    again: "Try again",
  },
  ar: {
    working: "جارٍ تنزيل Driftwood. أبقِ هذه الصفحة مفتوحة.",
    failed: "لم يكتمل التنزيل. تحقّق من اتصالك ومن المساحة الفارغة. وإن لم تكن فيهما مشكلة فأغلق المتصفح ثم افتحه من جديد.",
    refused: "ملفات هذا الموقع ليست التي وقّعتها شبكتك، فلم تُثبَّت. أبلغ مشغّل الشبكة.",
    unfit: "لا يستطيع هذا المتصفح تشغيل Driftwood. استخدم نسخة حديثة من Chrome أو Firefox أو Safari، في نافذة غير خاصة.",
    again: "أعد المحاولة",
  },
  es: {
    working: "Descargando Driftwood. Mantenga esta página abierta.",
    failed: "La descarga no terminó. Compruebe su conexión y el espacio libre. Si ambos están bien, cierre el navegador y ábralo de nuevo.",
    refused: "Los archivos de este sitio no son los que firmó su red, así que no se instalaron. Avise a su operador.",
    unfit: "Este navegador no puede ejecutar Driftwood. Use Chrome, Firefox o Safari actualizado, y no una ventana privada.",
    again: "Reintentar",
  },
  fr: {
    working: "Téléchargement de Driftwood. Gardez cette page ouverte.",
    failed: "Le téléchargement n'a pas abouti. Vérifiez votre connexion et l'espace libre. Si tout va bien, quittez le navigateur et rouvrez-le.",
    refused: "Les fichiers de ce site ne sont pas ceux que votre réseau a signés, et n'ont pas été installés. Prévenez votre opérateur.",
    unfit: "Ce navigateur ne peut pas exécuter Driftwood. Utilisez Chrome, Firefox ou Safari à jour, hors navigation privée.",
    again: "Réessayer",
  },
};

const language = navigator.languages.map((tag) => tag.slice(0, 2)).find((code) => code in languages) ?? "en";
const words = languages[language];
Object.assign(document.documentElement, { lang: language, dir: language === "ar" ? "rtl" : "ltr" });

const part = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {"working" | "failed" | "refused" | "unfit"} state */
function show(state, cause = "") {
  document.body.dataset.state = state;
  part("says").textContent = words[state];
  part("cause").textContent = cause;
  part("progress").hidden = state !== "working";
  part("again").hidden = state === "working" || state === "unfit";
}

/** Reports whether the browser can keep a release, and check its signature. */
async function isFit() {
  try {
    await crypto.subtle.generateKey("Ed25519", false, ["sign"]);
    return Boolean(navigator.serviceWorker && navigator.locks && window.caches && window.WebAssembly);
  } catch {
    return false;
  }
}

/** After a power cut Chromium may find its list of service workers damaged. It starts a new one, and aborts what was under way. */
function mayReload() {
  const reloads = Number(sessionStorage.getItem("reloads"));
  sessionStorage.setItem("reloads", String(reloads + 1));
  return reloads < 3;
}

async function run() {
  if (!(await isFit())) return show("unfit");
  show("working");
  try {
    await navigator.serviceWorker.register("/sw.js", { updateViaCache: "none" });
    await install((share) => part("progress").setAttribute("value", String(share)));
  } catch (error) {
    const { refused, name, message } = /** @type {Error & {refused?: boolean}} */ (error);
    if (name === "AbortError" && mayReload()) return setTimeout(() => location.reload(), 1000);
    return show(refused ? "refused" : "failed", message);
  }
  // After a reload, Chromium would keep this page and bring it back at the app's first Back. A replaced one is dropped.
  // The address changes first, or this would only be a move within the page. An invitation comes after the #, which no server sees.
  history.replaceState(null, "", `/?install${location.hash}`);
  location.replace(`/${location.hash}`);
}

Object.assign(part("again"), { textContent: words.again, onclick: run });
run();
