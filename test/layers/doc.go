// Package layers holds the code to its import order.
package layers
