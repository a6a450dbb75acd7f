// Package layers checks the shape of the repository: the order of imports, the
// headers of if and switch statements, and the references in the documents.
package layers
