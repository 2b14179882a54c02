package localapi

import (
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/text"
)

// Location is a place on WGS 84.
type Location struct {
	Latitude  float64 `json:"lat"`
	Longitude float64 `json:"lon"`
	Accuracy  float64 `json:"accuracy_m,omitempty"`
}

var (
	// wholeNumbers finds a comma that could as well be a decimal one, as in 9,01.
	wholeNumbers = regexp.MustCompile(`(^|[^\d.])\d+,\d+($|[^\d.])`)
	// paddedWhole finds what can only be the digits after one.
	paddedWhole = regexp.MustCompile(`,0\d+($|[^\d.])`)
	// spacedPair needs both fractions, since two whole numbers could be degrees and minutes.
	spacedPair   = regexp.MustCompile(`^([-−+]?\d+\.\d+)°?\s+([-−+]?\d+\.\d+)°?$`)
	pointsAfter  = regexp.MustCompile(`^([\d.]+)°?\s*([nsew])[,\s]+([\d.]+)°?\s*([nsew])$`)
	pointsBefore = regexp.MustCompile(`^([nsew])\s*([\d.]+)°?[,\s]+([nsew])\s*([\d.]+)°?$`)

	// sexagesimal finds degrees with minutes, and perhaps seconds, in the marks that keyboards and maps give them.
	sexagesimal = regexp.MustCompile(`([\d.]+)\s*[°º]\s*([\d.]+)\s*['′’](?:\s*([\d.]+)\s*(?:["″”]|['′’]{2}))?`)

	arabicMarks = strings.NewReplacer("٫", ".", "،", ",")
)

// inDegrees rewrites minutes and seconds as a fraction. It leaves as they are any that are out of range, or follow a fraction.
func inDegrees(angle string) string {
	parts := slices.DeleteFunc(sexagesimal.FindStringSubmatch(angle)[1:], func(part string) bool { return part == "" })
	degrees, unit := 0.0, 1.0
	for i, part := range parts {
		value, err := strconv.ParseFloat(part, 64)
		if err != nil || (i > 0 && value >= 60) || (i < len(parts)-1 && strings.Contains(part, ".")) {
			return angle
		}
		degrees, unit = degrees+value/unit, 60*unit
	}
	return strconv.FormatFloat(degrees, 'f', 7, 64) + "°"
}

// byCompass rewrites a place that has a point of the compass for each of its axes, and leaves any other as it is.
func byCompass(place string) string {
	found := pointsAfter.FindStringSubmatch(pointsBefore.ReplaceAllString(place, "$2$1 $4$3"))
	var degrees [2]string
	for at := 1; at < len(found); at += 2 {
		point := strings.Index("nsew", found[at+1])
		degrees[point/2] = [...]string{"", "-"}[point%2] + found[at]
	}
	if degrees[0] == "" || degrees[1] == "" {
		return place
	}
	return degrees[0] + ", " + degrees[1]
}

// ParseLocation reads a latitude, a longitude and perhaps an accuracy in metres, as a map, its link or a geo: link
// gives them. It refuses whatever could be read as two different places.
func ParseLocation(typed string) (*device.Location, error) {
	refusal := badRequest("%q is not a location: give degrees north and east, and perhaps metres of accuracy, as in 33.5138,36.2765,20", typed)
	place, isLink := strings.CutPrefix(arabicMarks.Replace(text.PlainDigits(text.Name(typed))), "geo:")
	accuracy, ok := "", true
	switch {
	case isLink:
		place, accuracy, ok = splitGeoLink(place)
	case strings.HasPrefix(place, "http"):
		place, ok = placeInMapLink(place)
	default:
		place = spacedPair.ReplaceAllString(byCompass(sexagesimal.ReplaceAllStringFunc(place, inDegrees)), "$1,$2")
	}
	parts := strings.Split(strings.Trim(strings.ReplaceAll(place, "−", "-"), "()"), ",")
	if (len(parts) > 2 && wholeNumbers.MatchString(place)) || paddedWhole.MatchString(place) {
		return nil, badRequest("%q is not a location, since a comma in it could be a decimal one: write degrees with a point, as in 33.5138,36.2765", typed)
	}
	if !ok || len(parts) < 2 || len(parts) > 3 {
		return nil, refusal
	}
	if isLink { // its third number is the altitude
		parts = append(parts[:2], accuracy)
	}
	var values [3]float64
	for i, part := range parts {
		value, err := strconv.ParseFloat(strings.TrimSuffix(strings.TrimSpace(part), "°"), 64)
		if err != nil {
			return nil, refusal
		}
		values[i] = value
	}
	location := &device.Location{Latitude: values[0], Longitude: values[1], Accuracy: values[2]}
	return location, location.Check()
}

// splitGeoLink takes apart what follows "geo:".
func splitGeoLink(link string) (place, accuracy string, ok bool) {
	place, query, _ := strings.Cut(link, "?")
	asked, err := url.ParseQuery(strings.ReplaceAll(query, ";", "%3B"))
	if err != nil {
		return "", "", false
	}
	// Android puts a pin in the query, and the link's own place is then 0,0 or only the middle of the map.
	if asked.Has("q") {
		place, _, _ = strings.Cut(asked.Get("q"), "(")
	}
	parameters := strings.Split(place, ";")
	place, accuracy = parameters[0], "0"
	for _, parameter := range parameters[1:] {
		name, value, _ := strings.Cut(parameter, "=")
		switch {
		case name == "u":
			accuracy = value
		case name == "crs" && value != "wgs84", strings.Contains(name, ","):
			return place, "", false
		}
	}
	return place, accuracy, !asked.Has("q") || strings.Count(place, ",") == 1
}

// readLocation lets an app show its user what a send would make of a typed location.
func readLocation(c *call) error {
	location, err := ParseLocation(c.query.Get("location"))
	if err != nil {
		return err
	}
	return c.line((*Location)(location))
}
