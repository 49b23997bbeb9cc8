// Package codec has the encoding helpers that the system group's packages share.
package codec
