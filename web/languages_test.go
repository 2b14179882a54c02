//go:build linux

package web_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/webtest"
)

// The type checker knows the fixed phrases. It does not know the tables of errors and warnings, or what is filled in.
const lackingPhrases = `(async () => {
	const [{languages: page}, {languages: app}] = await Promise.all([import("/words.js"), import("/phrases.js")]);
	const isPlural = (value) => typeof value === "object" && "other" in value;
	const flatten = (value, path) => typeof value === "string" ? [[path, value]] : isPlural(value) ? [[path, value.other]] :
		Object.entries(value).flatMap(([key, inner]) => flatten(inner, path + " / " + key));
	const all = Object.keys(page).map((code) => [code, new Map(flatten({page: page[code], app: app[code] ?? {}}, ""))]);
	const english = all[0][1], blanks = (text) => String([...new Set(text.match(/\{\w+\}/g))].sort());
	const problems = [];
	for (const path of new Set(all.flatMap(([, phrases]) => [...phrases.keys()]))) {
		const model = english.get(path) ?? path; // the device's own sentences are English already
		for (const [code, phrases] of all.slice(1)) {
			const phrase = phrases.get(path);
			if (!phrase && model) problems.push(code + " lacks" + path);
			else if (blanks(phrase) !== blanks(model)) problems.push(code + " has other blanks in" + path);
		}
	}
	return problems;
})()`

func TestEveryLanguageHasEveryPhraseAndFitsAPhone(t *testing.T) {
	p := startPair(t)
	for _, problem := range webtest.Get[[]string](p.phone, lackingPhrases) {
		t.Error(problem)
	}
	p.talk("The road")
	for language, words := range map[string]struct{ locked, delivered, settings string }{
		"fr": {"Driftwood est verrouillé", "Remis", "Réglages"},
		"es": {"Driftwood está bloqueado", "Entregado", "Ajustes"},
	} {
		p.phone.Run(`void (document.cookie = "chat-language=" + %s)`, language)
		p.phone.Reload()
		p.phone.Shows("#unlocking", words.locked)
		p.phone.Look("unlocking-" + language)
		p.phone.Unlock().TalkTo("bilal")
		p.phone.Shows("#messages *", words.delivered)
		p.phone.Look("conversation-" + language)
		p.phone.Run(`location.hash = ""`)
		p.phone.Tap("nav header button", words.settings)
		p.phone.Look("settings-" + language)
	}
}
