package localapi

import (
	"net/url"
	"regexp"
)

var (
	mapHosts = regexp.MustCompile(`^((www|maps)\.)?(google(\.com?)?(\.[a-z]{2})?|apple\.com|openstreetmap\.org|osm\.org|osmand\.net)$`)

	// pins find the place that a link marks, the surest first.
	pins = []*regexp.Regexp{
		regexp.MustCompile(`[?&]mlat=(-?[\d.]+)&mlon=(-?[\d.]+)(&|#|$)`),
		regexp.MustCompile(`!8m2!3d(-?[\d.]+)!4d(-?[\d.]+)(!|\?|$)`),
		regexp.MustCompile(`(?:[?&](?:q|query|pin|coordinate)=(?:loc:)?|/place/|/search/)(-?\d+\.\d+),[ +]?(-?\d+\.\d+)([&/#?]|$)`),
	}
	// middles find the middle of the map. Apple's puts its pin there too.
	middles = []*regexp.Regexp{
		regexp.MustCompile(`/maps/@(-?\d+\.\d+),(-?\d+\.\d+)(,|$)`),
		regexp.MustCompile(`\.org/#map=\d+/(-?\d+\.\d+)/(-?\d+\.\d+)(&|$)`),
		regexp.MustCompile(`apple\.com/.*[?&]ll=(-?\d+\.\d+),(-?\d+\.\d+)(&|$)`),
	}
	routes = regexp.MustCompile(`/dir/|/directions|[?&][sd]addr=`)
)

// placeInMapLink finds none in a short link, a route, or a search by name, whose map may be far from what it has found.
func placeInMapLink(link string) (place string, found bool) {
	parsed, err := url.Parse(link)
	if err != nil || !mapHosts.MatchString(parsed.Hostname()) {
		return "", false
	}
	link, err = url.PathUnescape(link)
	if err != nil || routes.MatchString(link) {
		return "", false
	}
	for _, patterns := range [][]*regexp.Regexp{pins, middles} {
		for _, pattern := range patterns {
			if all := pattern.FindAllStringSubmatch(link, 2); all != nil {
				return all[0][1] + "," + all[0][2], len(all) == 1
			}
		}
	}
	return "", false
}
