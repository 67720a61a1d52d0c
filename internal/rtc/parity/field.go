package parity

import (
	"bytes"
	"crypto/subtle"
)

// fieldPolynomial defines GF(256), in which addition and subtraction are both XOR.
const fieldPolynomial = 0x11d

// products is the multiplication table.
var products = func() (table [256][256]byte) {
	for a := range 256 {
		for b := 1; b < 256; b++ {
			doubled := int(table[a][b/2]) << 1
			table[a][b] = byte(doubled ^ doubled>>8*fieldPolynomial ^ b%2*a)
		}
	}
	return table
}()

// invertElement requires an element other than 0.
func invertElement(element byte) byte { return byte(bytes.IndexByte(products[element][:], 1)) }

// addMultiple adds factor times terms to the start of sums.
func addMultiple(sums, terms []byte, factor byte) {
	if factor == 1 {
		subtle.XORBytes(sums, sums, terms)
		return
	}
	multiples, sums := &products[factor], sums[:len(terms)]
	for i, term := range terms {
		sums[i] ^= multiples[term]
	}
}
