package auth

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// MaxTokenLifetime limits the time from a token's issue to its expiry. A room remembers
	// an ended session until its token expires, so this also bounds how long an empty room is stored.
	MaxTokenLifetime = 48 * time.Hour
	// MaxTokenBytes limits an encoded token.
	MaxTokenBytes = 8 << 10
	// MaxClockSkew limits how far iat may be ahead of a node's clock.
	MaxClockSkew = 5 * time.Minute
	// notBeforeLeeway is how long before its nbf a token is accepted (RFC 7519, section 4.1.5).
	notBeforeLeeway = time.Minute
	// Audience must be among the values of a token's aud claim, if it has one (RFC 7519, section 4.1.3).
	Audience = "rsfu"
)

// ErrTokenExpired is returned by Verify for a token that is valid except for its expiry.
var ErrTokenExpired = errors.New("token has expired")

// regionPattern matches the values that a node accepts as its --region.
var regionPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,253}$`)

var errZeroKey = errors.New("key is not set")

// Grants are what a participant may do.
type Grants = protocol.Grants

// AllGrants allows publishing every kind of track, subscribing, and sending on every topic. It allows no change of
// an attribute, because those grants have no wildcard.
func AllGrants() Grants {
	return Grants{
		Publish:   []protocol.TrackKind{protocol.KindAudio, protocol.KindVideo, protocol.KindScreen, protocol.KindScreenAudio},
		Subscribe: true,
		Send:      []string{protocol.AnyTopic},
	}
}

// Claims are the content of a token.
type Claims struct {
	Room     string
	Identity string
	// Name is an optional display name.
	Name   string
	Grants Grants
	// Attributes are the participant's at its join. It can change only those that Grants.Attributes lists.
	Attributes protocol.Attributes
	// Kind, if set, makes the participant hidden. Grants.Publish must then be empty.
	Kind protocol.ParticipantKind
	// Record asks that the room be recorded, from this join until the room is empty.
	Record bool
	// Node optionally names the node on which the room is placed if it does not exist yet.
	Node string
	// Region optionally names the region in which the room runs if it does not exist yet. Its claim is room_region.
	Region string
	// ExpiresAt is the end of the time in which the token can join. It does not end a session.
	ExpiresAt time.Time
	// IssuedAt tells whether the token predates a removal or a closing of the room, which revoke it.
	// Sign defaults it to the current time.
	IssuedAt time.Time
}

type jwtClaims struct {
	jwt.RegisteredClaims
	// IssuedAtSeconds hides the iat of RegisteredClaims, which drops the fraction of a second.
	IssuedAtSeconds float64 `json:"iat"`
	// IgnoredIssuer and IgnoredID hide the iss and jti of RegisteredClaims, which accept only strings.
	IgnoredIssuer jsontext.Value `json:"iss,omitempty"`
	IgnoredID     jsontext.Value `json:"jti,omitempty"`

	Room   string `json:"room"`
	Name   string `json:"name,omitempty"`
	Grants Grants `json:"grants"`
	Node   string `json:"node,omitempty"`
	Region string `json:"room_region,omitempty"`

	Attributes protocol.Attributes      `json:"attributes,omitempty"`
	Kind       protocol.ParticipantKind `json:"participant_kind,omitempty"`
	Record     bool                     `json:"record,omitempty"`
}

// UnmarshalJSON matches claim names by case (RFC 7519, section 7.3), which the parser's encoding/json does not.
func (c *jwtClaims) UnmarshalJSON(data []byte) error {
	type fields jwtClaims
	var encoded struct {
		Room     jsontext.Value `json:"room"`
		Identity jsontext.Value `json:"sub"`
	}
	options := json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if err := cmp.Or(json.Unmarshal(data, (*fields)(c), options), json.Unmarshal(data, &encoded, options)); err != nil {
		return err
	}
	return errors.Join(validateEncoding("room", encoded.Room), validateEncoding("sub", encoded.Identity))
}

// validateEncoding refuses text that decoding replaces with U+FFFD, which would make different values equal.
func validateEncoding(claim string, value jsontext.Value) error {
	if len(value) > 0 && !value.IsValid() {
		return fmt.Errorf("%s claim has invalid UTF-8 or an unpaired surrogate", claim)
	}
	return nil
}

// Sign returns an HS256 token for claims, without a kid header.
func (k Key) Sign(claims Claims) (string, error) {
	return (&Signer{key: k.toTokenKey()}).Sign(claims)
}

// Sign returns a token for claims.
func (s *Signer) Sign(claims Claims) (string, error) {
	now := time.Now()
	claims.IssuedAt = cmp.Or(claims.IssuedAt, now)
	material, err := s.key.getMaterial()
	if err := errors.Join(err, claims.validate(now)); err != nil {
		return "", err
	}
	token := jwt.NewWithClaims(s.key.method, jwtClaims{
		RegisteredClaims: jwt.RegisteredClaims{Subject: claims.Identity, ExpiresAt: jwt.NewNumericDate(claims.ExpiresAt)},
		IssuedAtSeconds:  float64(claims.IssuedAt.UnixMilli()) / 1000,
		Room:             claims.Room,
		Name:             claims.Name,
		Grants:           claims.Grants,
		Node:             claims.Node,
		Region:           claims.Region,
		Attributes:       claims.Attributes,
		Kind:             claims.Kind,
		Record:           claims.Record,
	})
	if s.keyID != "" {
		token.Header["kid"] = s.keyID
	}
	signed, err := token.SignedString(material)
	if err == nil && len(signed) > MaxTokenBytes {
		return "", fmt.Errorf("token would have %d bytes, the limit is %d", len(signed), MaxTokenBytes)
	}
	return signed, err
}

// Verify checks token at the time now. With ErrTokenExpired it also returns the authentic claims,
// which still identify the session of a join that is being retried.
func (k Key) Verify(token string, now time.Time) (Claims, error) {
	claims, err := verifyToken(token, now, k.toTokenKey().getVerificationMaterial)
	if k.secondary != nil && errors.Is(err, jwt.ErrTokenSignatureInvalid) {
		return k.secondary.Verify(token, now)
	}
	return claims, err
}

// verifyToken leaves it to findKey to pin the algorithm.
func verifyToken(token string, now time.Time, findKey jwt.Keyfunc) (Claims, error) {
	if len(token) > MaxTokenBytes {
		return Claims{}, fmt.Errorf("token has %d bytes, the limit is %d", len(token), MaxTokenBytes)
	}
	var parsed jwtClaims
	// The parser has one leeway for both nbf and exp, so the times are validated below.
	decoded, err := jwt.ParseWithClaims(token, &parsed, findKey, jwt.WithoutClaimsValidation())
	if err != nil {
		return Claims{}, err
	}
	// RFC 7515, section 4.1.11.
	if decoded.Header["crit"] != nil {
		return Claims{}, errors.New("token has a crit header, and no extension is supported")
	}
	if parsed.ExpiresAt == nil {
		return Claims{}, errors.New("exp claim is required")
	}
	claims := Claims{
		Room: parsed.Room, Identity: parsed.Subject, Name: parsed.Name,
		Grants: parsed.Grants, Node: parsed.Node, Region: parsed.Region, ExpiresAt: parsed.ExpiresAt.Time,
		Attributes: parsed.Attributes, Kind: parsed.Kind, Record: parsed.Record,
		IssuedAt: time.UnixMilli(int64(math.Round(parsed.IssuedAtSeconds * 1000))),
	}
	if err := errors.Join(claims.validate(now), parsed.validateAudience(), parsed.validateNotBefore(now, claims.IssuedAt)); err != nil {
		return Claims{}, err
	}
	if !now.Before(claims.ExpiresAt) {
		return claims, ErrTokenExpired
	}
	return claims, nil
}

func (c jwtClaims) validateAudience() error {
	if len(c.Audience) > 0 && !slices.Contains(c.Audience, Audience) {
		return fmt.Errorf("aud is %.64q, expected %q or no aud claim", c.Audience[0], Audience)
	}
	return nil
}

// validateNotBefore also compares nbf with issuedAt, which the signer's clock has reached even if now has not.
func (c jwtClaims) validateNotBefore(now, issuedAt time.Time) error {
	if c.NotBefore != nil && min(c.NotBefore.Sub(now), c.NotBefore.Sub(issuedAt)) > notBeforeLeeway {
		return fmt.Errorf("token is not valid yet: nbf is %d, expected at most %s after %d", c.NotBefore.Unix(), notBeforeLeeway, now.Unix())
	}
	return nil
}

func (c Claims) validate(now time.Time) error {
	errs := []error{protocol.ValidatePathName("room", c.Room), protocol.ValidatePathName("identity", c.Identity)}
	if c.Name != "" {
		errs = append(errs, protocol.ValidateName("name", c.Name))
	}
	if c.Region != "" && !regionPattern.MatchString(c.Region) {
		errs = append(errs, fmt.Errorf("room_region %.80q does not match %s", c.Region, regionPattern))
	}
	if c.Kind.IsHidden() && len(c.Grants.Publish) > 0 {
		errs = append(errs, errors.New("a hidden participant cannot have a publish grant"))
	}
	return errors.Join(append(errs, c.validateTimes(now), c.Grants.Validate(), c.Kind.Validate(), c.validateAttributes())...)
}

func (c Claims) validateAttributes() error {
	if _, hasName := c.Attributes[protocol.NameKey]; hasName {
		return fmt.Errorf("attributes claim has the key %s, which is reserved; use the name claim", protocol.NameKey)
	}
	if err := c.Attributes.CheckParticipantLimits(); err != nil {
		return errors.New(err.Message)
	}
	return c.Attributes.Validate()
}

// validateTimes ensures that a token expires before any removal or closing that revokes it does.
func (c Claims) validateTimes(now time.Time) error {
	switch issuedAt, lifetime := c.IssuedAt.Unix(), c.ExpiresAt.Sub(c.IssuedAt); {
	case issuedAt == 0:
		return errors.New("iat claim is required: the time of signing, in Unix seconds")
	case issuedAt < 0 || c.IssuedAt.Sub(now) > MaxClockSkew:
		return fmt.Errorf("iat is %d, expected Unix seconds at most %s after %d", issuedAt, MaxClockSkew, now.Unix())
	case c.ExpiresAt.IsZero():
		return errors.New("expiry is required")
	case lifetime > MaxTokenLifetime:
		return fmt.Errorf("expiry is %s after iat, the limit is %s", lifetime.Round(time.Millisecond), MaxTokenLifetime)
	default:
		return nil
	}
}
